# A project's first floating address or port is not yet listed or counted at other sites

**Open.** One fix was tried, and not kept.

**Found by** a model, running the check from outside.

**How it shows.** With no fault, just after the 201 for a project's first floating address, another site shows `used: 0` in the quota's details,
and answers `GET /floatingips?complete=true` with 200 and no rows. On real processes, 14 of 16 projects saw it, and 13 of 16 on 0.7.0. None of 16
saw it for a second address. The simulator shows the same for a first stored port. `Skerry-Age-Ms` covers the gap, but stock clients do not show it.
`verification/record` can report it as "N8 the use of floatingips is wrong" (`region_restore`, seed 530110, before any fault).

**Cause.** `Canvass.are_any_stored`, in `api/network/canvass.py`, takes "has no ports" from the site's copy of the directory, and then asks nobody.
Only the endpoint that took the request brings its copy up to date before the 201.

**Tried.** When the copy says "none" and the project's region is within reach, ask the region for its joins, and trust the copy only if that fails.
These four lines pass the test below. But every project with no stored port then waits for its region, which breaks five rows of
`tests/waits/table.toml` at 10 sites. A quota's details and both APIs' lists of floating addresses may wait for nobody, and two lists of ports
only for an index node. So this fix needs a change to what those reads promise.

**Not tried.** Hold a project's first 201 until the sites that answer have copied the mark. That would put the wait on one write, and on no read.

**Test.** `test_another_site_lists_and_counts_it_at_once` in `tests/networks/test_open_first_ports.py` is expected to fail for a first address and
a first port. It passes for a second.
