# A move's old copy brought a deleted server back

**Fixed.** Found by a model, testing restores on real processes.

A server moved, its old host was fenced, and it was deleted. Its site was restored to before the launch. The new host told of the delete first, and the old
host's copy then became the server again.

The site noted a recalled delete only if it was marked `may_have_copy`, and only evacuations and moves under way set that mark. But it already stores an
`EndedUse` row for each recalled delete, so that no server is billed twice. Adoption now reads that row too, whatever left the copy. When those rows are
dropped after 31 days, they become lasting ones if some host is still unheard. The copy is held as a guest with no record, and is not erased.

Setting the mark wherever a copy may be left was not tried: a boot, a revert, a removed host and an earlier restore can each leave one.

Test: `test_a_moves_old_copy_does_not_bring_a_deleted_server_back` in `tests/compute/test_recalled_deletes.py`.
