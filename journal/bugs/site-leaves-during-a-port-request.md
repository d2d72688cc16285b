# A site leaves a project while it checks a port's quota

No release had it. It came from [taking back a refused first port's join](refused-port-leaves-its-site-joined.md).

**Found by** a model, tracing a run of `verification/record --profile homes` (seed 1040104).

**How it shows.** A project's quota of ports is used up, and a client keeps asking for one at a site that has had none. About every 8 s a request gets 503, "The site has yet to hear of the project's networks", in place of 409. It takes no fault, and nothing is done or lost.
On real processes, 3 of 196 requests and 4 of 275 got it. None of 201 did at a site that had had a port, and none of 197 on 0.7.0.

**Cause.** 8 s after a refused first port, `Departures._undo_if_unused` has the site leave the project, though a later request may be asking other sites for quota in `Copier._gain_room`.
That request then calls `confirmed_copy`, whose refusal asks the endpoint to prepare the site and try again. But it is raised while the site is being prepared, and only its text reaches the endpoint.

**Fix.** `_gain_room` returns once the site's share is no longer confirmed, so the endpoint asks again. That request is slower. A search for addresses may have the same race, which was not tried.

**Test.** `tests/networks/test_leaving_during_a_port.py`.
