# Re-addressing a fleet's only site loses its images

**Fixed.** `group replace` and `group remove` of a running node wait until two other nodes of its site have read back each of its files (`node/repair/site_copies.py`).
`group status` shows a node as `lacks images` until it has them.

Found by a model, testing the operator's tools.

A fleet of one site had 16 active images of 256 MiB. Its nodes were replaced in turn as `docs/guide/re-address-a-site.md` says, each as soon as `group status` showed all three as `ok`, which took about 7 s a node.
Most of the images were left with no copy, and the doctor found no problem. The guide then has the operator erase the old directories, which hold the last copies.

**Cause.** `replace_machine` in `node/repair/replicas.py`, and `health_of`, judge only the store. A new node is `ok` while it still lacks image files, and the doctor does not read `image_files_lacking`.
A new machine with under 4 GiB free never copies them, however long the operator waits.

**Cost.** Both commands have the site's images read twice, and refuse if the other nodes have no room. A node of 0.7.0 cannot read a file back, so its seal counts.
A node that is stopped first cannot be asked, so there only `group status` guards its files.

**Test.** `test_replacing_a_lone_sites_nodes_in_turn_keeps_its_images` in `tests/operations/test_gaps_in_repairs.py`.
