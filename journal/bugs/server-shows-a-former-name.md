# A server shows the former name of its network or group

**Found by** a model, which compared what each route showed with the age that it stated.

**How it showed.** On real processes and with no fault, a network or a security group was renamed. The same endpoint then showed a server at a far site with the former name, and an age of 0.
After one rename that lasted under a second. While the network was renamed over and over, the server kept one name for all 20 s, in two runs of two.
After a pause of the region, a rename about every 1.5 s kept it 32 s behind. It had the last name 5 s after the renames stopped.

**Cause.** A server's row holds those names, and its site rewrites them once it has the new plan. A read of the row is linearizable, so it states an age of 0, which is not true of the names.

The rewriting can also starve. `Copier._try` reads each `ChangedItem`, and then asks the region. If the answer has another rename, the item is noted again, and `_relabel` leaves it for the next try.
The pause between tries grows to 2 s, so each later try meets another rename.

**Fix.** If the answer itself noted the item again, and the item is still in use, the site goes by the copy that came with that answer. That ends the starving.

A rename is now answered only once the sites that may show the name have rewritten their rows. The region names those sites in its answer, and the endpoint asks each.
We did not have endpoints show the names that they know. That helps only at an endpoint which has heard of the rename, and a row does not say which name is the later.

**Cost.** A rename of a network or group waits for the sites that use it: up to three more round trips, and 3 s if one is silent. Reads cost no more.
It waits only once the upgrade has ended. A site of 0.7.0 cannot be asked, and at first made every rename take 3.3 s.

**Still open.** The rename does not fail for a silent site. Until that site hears, its servers show the former name with an age of 0.

**Test.** `tests/networks/test_renames.py`, with one expected failure.
