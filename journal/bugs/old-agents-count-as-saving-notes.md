# An agent of 0.7.0 counted as having saved a note that it cannot keep

**Found by** a model, testing the operator's tools: an upgrade under load, and then a restore of the backup that the guide has taken first.

**How it showed.** `skerry restart` takes a site's nodes before its agents. A port and a floating address that were made between the two got 404 after the restore.
A deleted port was back, and a disabled host was in service.

**Cause.** An old agent drops all of a note but a server's delete. The leader took its next poll as word that it had saved the note.

**Fix.** Such a note goes only to agents that greeted the site with the format of 0.8.0. It stays owed until three have it, or until all that listen do.

**Cost.** Until a site's agents are upgraded, its leader holds up to 100,000 notes in memory.

**Test.** `tests/compute/test_notes_in_an_upgrade.py`.
