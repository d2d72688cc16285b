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

**A silent site** still showed the former name with an age of 0, and cost each rename 3 s. Failing the rename with 504 would have let one site stop a project's changes. A lease would have needed clocks.

Now a read of one server shows the names in its endpoint's directory, and states that copy's age in a header of its own. `Skerry-Age-Ms` stays 0, as the rest of the server is linearizable.
If another site's row disagrees, the endpoint first catches up, which settles which name is the later. A project that has never renamed anything pays one row's read for this.
A rename waits only for a site that answers within two round trips and 0.1 s, and does so only for the sake of listings. A listing can show the former name until a slower site has the plan.

**Test.** `tests/networks/test_renames.py`.
