# A list with ages shows a deleted port as recent

**Found by** a model, running `verification/record grey` (seed 694273), where a site lost its large packets.

**How it shows.** A free port follows a launch to another site, and its first site is cut before it hears that the move was made. The port is then
deleted. `GET /ports?freshness=true` names the first site, but lists the port as `DOWN`, with a `skerry:age_ms` of about 2,000. On real processes,
three runs of three showed ports that had been deleted over 8 s before. A run with the cut after the moves showed none.

**Cause.** `following_trails`, in `api/network/canvass.py`, asks a site again if its first answer had frozen ports. If that second question fails,
the first answer stays, with those ports. The older test of this case looks only at the named sites, and not at the rows.

**Fix.** If a site is asked again and is silent, its frozen ports are left out.

**Failed try.** With its whole first answer dropped, a cut site's own list got 503.

**Test.** `test_a_list_with_ages_has_no_port_that_was_deleted_long_before` in `tests/networks/test_deletions_in_faults.py`.
