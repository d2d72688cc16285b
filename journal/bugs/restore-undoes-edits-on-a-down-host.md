# A restore undoes the edits of a server whose host is down

**Open.** Found by a model, testing the operator's tools on real processes. No fix has been tried.

A host's agent stopped. A tenant then took its server out of `skerry-open`, and renamed and locked it. The site was restored 25 s later, and the agent
started again. The server had its old name, no lock and the open group, and the doctor found no problem. Three other hosts were up throughout.
With the agent stopped just after the edits, all three held.

Those hosts were fake. A real one that is known to be down refuses a change of groups, so there that part needs the change to come in the host's first 20 s of silence.

**Cause.** An edit goes only to the server's own host, in its keepsake. `compute/agents/safekeeping.py` gives other hosts a delete that its own host
does not save, but no edit. The returning host's old keepsake then passes for the latest.

**Test.** `test_a_restore_keeps_a_lock`, in `tests/compute/test_what_only_a_site_stores.py`, is expected to fail with the host down.
