# The console said untrue things

**Found by** a model, testing in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| At a cut site, a limit of 5 servers read "none". | Only cores were looked at. | Every limited unit is given. |
| "Only this site's rights are shown" stood above another site's row. | Rows from the index were added later than the words. | The words allow for them, and each has its age. |
| A pending limit read as the limit. | The heading showed the requested one. | It shows both. |
| Old rows stood under "at most 0.0 s old at the other sites". | "Other" meant other than the silent ones. | It says so. |
| A full site had hosts "open to more". | The count is of hosts in service. | It says so. |
| A whole name got "No server matches". | Only 40 characters are sent, and a page of near misses came first. | Such pages are skipped, and one that is not the last never says that nothing matches. |
| `..` as a project showed a script's error. | The browser resolved it in the path. | It is an unknown name. |
| A cut site called its healthy region "down" for some seconds. | The overview had its own rule, which waited until every site was unreachable. | It shares the rule of a group's page. |
| The first look after a cut called a region "unreachable". | A question that was still open counted as a failure. | The region is unknown until it ends. |
| `if-cut` promised 20 servers on a /28, and a flavor that no image fitted. | It knew only of quota and hosts. | It counts addresses, skips such flavors and images that no host runs, and knows of the wait after a restore. |
| It said "nothing" behind 64 private flavors. | It took the 64 smallest, and then asked whose they were. | It asks first. |
| With every region dead, all sites read as cut off. | An endpoint heard of sites only through regions. | It asks the three nearest itself, and the rest if one answers. |
| A cut site found none of its own servers by part of a name. | The API refuses such a search. | The console then lists all that the site knows, and matches the names itself. |

**Cost.** A search may fetch up to eleven pages. `if-cut` counts the site's addresses, and may read every image. A region whose only
live node is at the viewer's site reads "unreachable" and not "down", as its own page already did.

**Tests.** `tests/monitoring/test_console_truth.py`, `test_forecast_bounds.py` and `test_overview_blame.py`.

**Still open.** `if-cut` counts the room of fake and real hosts together, at a site that has both.
