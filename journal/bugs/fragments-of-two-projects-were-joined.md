# A host joined two projects' fragments into one packet

Found by a model, reading the guard's rules, and shown with frames written into a real guard's taps. A guest that sent a first fragment with the addresses
and the id of another project's packet had the rest of that packet delivered to its own project.

**Cause.** The kernel joins fragments by their addresses, id and tracking zone. The guard set each network's zone only after that. And on a site's own
network all projects share a zone, while an address pair could name any IP destination in a frame for one of its own project's guests.

**Fix.** The zone is set before fragments are joined. A host also drops a frame that has the IP address of one of its guests or routers, but the MAC
address of a guest in another project.

**Cost.** On a site's own network, a guest cannot be the next hop to another project's guest, or to a floating address, on its own host.

**Test.** `test_two_projects_fragments_are_never_joined` and `test_an_address_pair_cannot_take_the_fragments_of_another_projects_guest`, in `tests/agent/guard`.
