# A project's first floating address or port is not yet listed or counted at other sites

**Found by** a model, running the check from outside.

**How it shows.** With no fault, just after the 201 for a project's first floating address, another site shows `used: 0` in the quota's details,
and answers `GET /floatingips?complete=true` with 200 and no rows. On real processes, 14 of 16 projects saw it, and 13 of 16 on 0.7.0. None of 16
saw it for a second address. The simulator shows the same for a first stored port. `Skerry-Age-Ms` covers the gap, but stock clients do not show it.
`verification/record` can report it as "N8 the use of floatingips is wrong" (`region_restore`, seed 530110, before any fault).

**Cause.** `Canvass.are_any_stored`, in `api/network/canvass.py`, takes "has no ports" from the site's copy of the directory, and then asks nobody.
Only the endpoint that took the request brings its copy up to date before the 201.

**Fix.** When the copy says "none" and the project's region is within reach, the endpoint asks the region for its joins. It trusts the copy only if that fails, and the reply is then dated by the copy.

**Cost.** For a project with no stored port, a quota's details and the lists of ports and floating addresses take one more round trip, to the region.
Their rows in `tests/waits/table.toml` were changed to allow that. Just after a cut they can wait 1.5 s.

**Not chosen.** Holding a project's first 201 until every site has the mark would make that write wait for every site.

**An admin's list** of all projects' ports went by the copy too. If that shows no stored port in the whole fleet, the endpoint now brings it level with each region that is within reach.
That costs a round trip, or 1.5 s just after a cut, and a region that fails to answer is named as silent.

**Test.** `tests/networks/test_first_ports.py`.
