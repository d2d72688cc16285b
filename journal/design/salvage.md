# A copy that proves nothing is still kept, and still used

**Decision.** A trustee's copy has two uses, and they are now kept apart. Enough undoubted copies of one set *prove* that the fullest has all that the region gave out.
Any sealed copy can be *salvaged*: it is a state that the region was once in, and the directory says which of its networks and rules have lasted.
Nothing is confirmed until enough sealed copies have it, and no sealed copy is cleared until others have as much. A restore and a re-homing choose their copy with one function, `best_source`.

## The problem

[Deposits](deposits.md) were designed for ledgers, claims and pins. The sites can tell a region all of those again, so a copy that proved nothing was worth nothing, and each doubtful case threw it away or did without.
Networks were deposited later, and a network that no server uses is known to no site. Each of those shortcuts had thus become a way to lose confirmed data.
Testers found three on real processes: [a reboot](../bugs/rebooted-trustees-dropped-the-last-copy.md), [a re-homing](../bugs/rehoming-ignored-the-copies-that-were-left.md) and [a region with no trustees](../bugs/region-confirmed-without-trustees.md).

## Options

Those in bold were built. The others were given up on the arguments here, and have no measurements.

| Question | Option | Verdict |
|---|---|---|
| How to mark a doubted copy | A flag beside `trustees` | A node of 0.7.0 would drop the flag, and believe the copy. |
| | **Empty `trustees`, and keep the sealed set in `sealed_for`** | An older node sees no copy, as it did before. |
| What a region does while the sites tell it its claims and pins | Confirm freely, as before | It loses data. |
| | Confirm nothing | One site that is cut just then would also stop every new project. |
| | **Deposit at once, in copies that name no set yet** | They can be salvaged, and begin to count when the region is whole. |
| A change of set | Only wait for the new copies | With three new trustees, every decision would wait for a whole copy. |
| | **Fill the newcomers first, while the old set serves** | It also shortens the time in which no set counts. |
| Where a salvaged plan goes | `FoundPlan`, as before | That is not deposited, and new copies replace the old ones. A second loss undid the salvage, which a test showed. |
| | Deposit `FoundPlan` too | This was my first plan. But a leader continues the running digest of its predecessor, so a row from before the upgrade would spoil every seal when it was deleted. |
| | **Into `StoredPlan`, by the step that takes a site's copy** | The directory has been taken back by then, so the choice need not be put off. `FoundPlan` is now only read. |

## Costs

- A decision waits for three sealed copies, where a copy that was still filling used to be skipped. If three trustees reboot while their region runs, it first brings them level.
  That sends only the changes, if it still has them, and otherwise a whole copy.
- After a power cut of the whole fleet, the region's first decisions wait for three whole copies.
- A fleet's very first decisions wait for its trustees to be chosen.

## Checks

`verification/recovery/deposits.pml` used to assume that the sites could tell a region everything. It now has gifts that no site knows, reboots, and the filling and clearing of copies.
Five more variants each take one of these rules away, and each breaks it. `verification/homes` has a re-homing after a reboot, which breaks without the salvage.
`tests/recovery/test_salvage.py` puts the same faults before a restore and before a re-homing.
