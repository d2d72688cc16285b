# A stolen trustee can forge its copy of a region's deposits

**Open.** `tests/recovery/test_stolen_trustee.py` is expected to fail.

**How it shows.** One trustee changes a rule for port 22 in its copy to ports 22 to 65535, and claims a later revision than the
others. The region is then restored, and gives the wider rule as the tenant's own. The manual had said that a copy grants no
access. A plan is compared with the directory's digest only if the deposits are lost.

**Cause.** A region takes the fullest copy whole. It hears from all trustees but one, and two store each change, so an honest
change can also be in just one of the copies that it sees.

None of these options was built, so they have no numbers.

| Option | Verdict |
|---|---|
| Believe only what two copies have | It loses a confirmed change when one trustee is cut, or else waits for that site. |
| Drop each rule that the directory has no mark for | It loses confirmed rules if the directory's copies are lost too. Those are at the sites where the region's nodes stand. |
| Believe a rule that either the directory or a second copy has | It would close this case, and lose a rule only after both of those faults. It protects no other table. |
| The region signs a running digest with each batch | The whole fix for forgery. A restored region must then know the keys of its earlier nodes. |

Even with signatures, a thief could show an older copy, which looks like that of a trustee that was slow. Only a third copy of
each change would cover that.
