# A new port can wait 7 s and blame a healthy site

**Open.** No fix has been tried.

**Found by** a model, running the check from outside.

**How it shows.** In four recorded runs on crowded cores, making a port took 7 s and got 503 "Cannot prepare site-N", once with no node down.
The refusal comes before the port is made, so the request can be repeated. An earlier sighting was of a project that raced at its port quota.

**Likely cause,** by reading. `Networks.prepare`, in `networks/service.py`, waits for the site for what is left of the request's 8 s, less 1 s.
That gives the 7 s. Meanwhile the site's `Copier` exchanges with the region, one exchange at a time for a project, and may recall allowances from
other sites. Each such call may take 3 s, and `_gain_room` goes on for 8 s of its own. The site uses the caller's deadline to order its waiters,
but does not answer by it. So the endpoint gives up first and names the site, whoever was slow. It is not known which step was slow in those runs,
or whether it happens on idle cores.

**To try.** Have the site answer just before the caller's deadline, and say whom it awaits. That would mend the message, but not the wait.
`verification/record/checks/service.py` takes this refusal for crowding once it has lasted over 4 s, and reports it only as a note.

**Test.** `tests/networks/test_open_slow_region.py` is expected to fail. Another site has the project's only allowance, and each answer of the region comes 2.5 s late.
The port gets that refusal after 7.0 s, and with answers 2 s late it is made after 6.3 s. So a slow region is enough, though it may not have been the cause in those runs.
