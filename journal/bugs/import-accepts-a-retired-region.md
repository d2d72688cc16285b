# An import puts a site in a retired region

**Found by** a model, testing the operator's tools.

**How it showed.** A new site's rows named a retired region, and the import succeeded. The site served, but `region list` did not count it, and a new aggregate there got 503.

**Cause.** `plan_additions` in `node/install/new_groups.py` did not check whether a known region is retired.

**Fix.** The import is refused. The doctor names any site that is in a retired region already, and `region retire` for that region moves it.

**Cost.** None.

**Tests.** `test_no_site_is_added_to_a_retired_region` in `tests/node/test_inventory.py`, and the doctor's in `tests/operations/test_after_moves.py`.
