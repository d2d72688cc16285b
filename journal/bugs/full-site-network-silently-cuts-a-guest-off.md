# A full site network cut a guest off in silence

**Found by** a model, testing on real processes.

**How it showed.** The site's network was full when a router's first guest landed on a host. The guest had no way out until an address was freed. The server and router were ACTIVE, and the doctor found nothing.

**Cause.** The router's outlet was claimed only when the host next asked for its filters, by when the launch had been accepted.

**Fix.** A launch, an attachment and a move claim the outlet in their own transaction, and get 409 if no address is free. The host's poll no longer frees one that a server there needs, as its list may be older than the launch.
An earlier fix only had the doctor say `no_way_out`.

The host is chosen before the outlet, and placement prefers the emptier host. So at first a launch was refused though another host had an outlet: 8 of 8 at a simulated site of two.
If no address is free, a launch, a move, an evacuation and a second try now choose again among the hosts that have one.

**Cost.** Such a request on a real host reads one row more. A drain waits for an address too.

These cannot be refused, and at first left a guest with no way out. Now its router [shares an outlet that the host keeps](../design/shared-outlet.md).

| Case | Why it is not refused |
|---|---|
| A router gets its gateway or subnet after the guest came | The region decides that, and would have to wait for every site with a guest. |
| An evacuation, or a boot or move that goes on to a second host, if no host with an outlet has room or its affinity group moves with it | A guest that runs with no way out serves better than none. |
| A floating address is taken off its port | That must always work, as it closes a way in. |

**Test.** `tests/networks/test_outlets.py` and `tests/networks/test_outlets_in_moves.py`.
