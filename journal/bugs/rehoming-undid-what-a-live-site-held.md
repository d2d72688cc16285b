# A re-homing brought back a user whose deletion a live site held

**Found by** a model, testing the repairs of regions.

While one region and its sites were down, the other confirmed a user's deletion and 90 large key pairs. It was then lost with the three sites where it stood. A site that houses no region's node had all those changes, and never stopped.
`rehome --give-up` of the three lost sites exited with 0. The deleted user then logged in, even at that site, and the last key pair got 404.
Fewer changes survive, as a site passes on the last 256 KiB with their region's signature.

**Cause.** The heir does not believe such a site, and `Search.take_over` counted it as silent. With the keepers given up it could be spared, so its changes were undone. A restore asks the operator in that case.

**Fix.** So does a re-homing, which takes `--trust SITE` as a restore does. It asks only if the keepers that it has not heard could hide a confirmed change, since otherwise the site's extra changes were never confirmed.

**Cost.** Such a re-homing needs a second command. `Inheritance` and its order have a new field, `trusted`.

**Test.** `test_a_rehoming_undoes_no_change_of_a_live_site_unasked`, in `tests/directory/test_moves.py`.
