# A change that got 504 looks done to a client that reads first

**Open.** A repeated change now waits until a restore would find it ([the rule](../design/confirm-once-copied.md#refusals-wait-too)), but a read
does not. So a client that looks a user up before it deletes finds none, and stops there. If the region then loses its disks while every
holder of the deletion is silent, the user returns.

It takes two faults at once: over half of the region's sites and all other regions are out of reach while the region itself serves, and then
that region is lost before they return.

Nothing was tried. A miss by id could wait for the copies, at two more round trips for every 404. Lists could not, as they must work in a cut. A whole
fix needs each site to know how far every log is safely copied, and to keep showing a deleted record until then.
