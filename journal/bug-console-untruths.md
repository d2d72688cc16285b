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

**Cost.** A search may fetch up to eleven pages.

**Tests.** `tests/monitoring/test_console_truth.py`.

**Still open**, each with a test that is expected to fail there or in `test_forecast_bounds.py` and `test_overview_blame.py`: the
bounds that `if-cut` leaves out, whom the overview blames in a fault, and a cut site's search for part of a name.
