# A full window refused a tenant's neighbours, and revocations

**Partly fixed.** Found in the simulator by a model, testing [the window](starved-node-took-on-too-much.md). No release had it.

**Cause.** The window counted all open requests alike. One project's calls to a cut site filled it for seconds, so a brief lateness on a crowded machine had every other project refused.
It also refused every kind of delete, revocations included, both where they entered and at their home region.

**Fix.** Each project that fills the window alone counts only against itself. At first only the largest did, so two could still shut a third out. Shortage of CPU refuses no delete or edit in the identity API.
A region's window also spares calls made for no one client. Without that, a revocation was stored but got 504, as its site could not bring its directory level.

These are the neighbour's 429s, of 78 calls in 20 s. All nodes share one simulated core with other programs. Each figure is one run, on seed 1, when only one project was set aside.

| The other tenant | Other programs | No window | First window | Mended |
|---|---|---|---|---|
| 40 reads of a cut site, and one very crowded second | 15 | 0 | 9 | 0 |
| The same | 30 | 0 | 19 | 5 |
| 8 reads a second of a cut site | 30 | 10 | 27 | 6 |
| The same | 50 | 46 | 61 | 21 |
| 60 launches at once | 50 | 2 | 12 | 7 |
| 40 launches a second | 50 | 53, and 15 other errors | 75 | 70, and 1 other error |

**Cost.** A starved node may hold those projects' requests besides its window. While they fill it, a refusal reads the token. [A starved fleet](../design/refuse-only-for-a-queue.md#setting-several-projects-aside) served about as much after the later fix as before it.

**Open.** The window cannot tell a call that only waits from one that needs the core. So projects with a waiting call or two each can still fill it together, at a node that is late and crowded.
A region that keeps running late still refuses a share of the calls that bring a site's directory level.

**Tests.** `test_calls_that_wait_for_a_cut_site_get_no_other_project_refused` and `test_a_full_window_refuses_no_end_of_access`. `test_waiting_calls_of_several_projects_get_no_other_refused` has the later fix, and the open case as an expected failure.
