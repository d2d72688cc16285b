# A site whose disks had gone back paid out rights that it had spent

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A site launched 9 servers, lost those writes, and was vouched for by mistake. Another site's launches were waiting, and
were paid the same 9 rights just before a host showed the loss. 19 guests ran under a limit of 10.

**Cause.** After a vouch or a power cut, a site [held back its own launches](launch-after-rollback.md) until its hosts were heard, but not its quota.

**Fix.** The same wait now covers every step of the quota protocol. The site drops the notes that come meanwhile and sends none, as if it were still down.

**Cost.** Launches elsewhere that need that site's rights or its count wait as long as its own do: up to 20 s if a host is dead.

**Test.** `test_a_site_pays_nothing_before_its_hosts_are_heard` in `tests/quota/test_mistaken_vouch.py`.
