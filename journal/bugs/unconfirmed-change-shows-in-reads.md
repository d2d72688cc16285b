# A change that got 504 looks done to a client that reads first

**Fixed,** as [a site now shows a change only once it is confirmed](../design/shown-once-confirmed.md).

A repeated change waits until a restore would find it ([the rule](../design/confirm-once-copied.md#refusals-wait-too)), but a read
did not. So a client that looked a user up before it deleted found none, and stopped there. If the region then loses its disks while every
holder of the deletion is silent, the user returns.

It takes two faults at once: over half of the region's sites and all other regions are out of reach while the region itself serves, and then
that region is lost before they return.
