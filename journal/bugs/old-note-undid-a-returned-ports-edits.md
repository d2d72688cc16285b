# A host's old note undid the edits of a port that had come back

**Fixed.** Found by a model, testing the notes that hosts keep for a restore, on real processes. 0.7.0 has no such notes, and passes.

A port moved to a second site, was renamed and lost its security group there, and moved back for a launch that was refused. A restore of its first site gave it its old name and group.

A port that arrives has no revision of its new site, so the note from before it left outranked it. The region's copy replaced only rows from the backup.
That copy now also replaces a free port from a note with an earlier `updated_at`. Each change raises that time by at least a millisecond, so the order holds whatever the two sites' clocks say.

That first fix passed in the simulator and failed on real processes, where the region's copy came before the notes.
A note is now ignored if the copy has a later account of its port, or its deletion. The second is a precaution: its test also passes without it.

Tests: `test_a_port_that_has_come_back_keeps_its_last_edit` and `test_no_old_note_revives_a_port_that_was_deleted_at_another_site` in `tests/networks/test_forgotten_moves.py`.
