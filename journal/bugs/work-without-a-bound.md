# Some work had no bound

**Superseded.** Each node now [paces a project's bulky changes](../../docs/reference/api.md#overload), and the test below passes.

**Found by** models, testing the API's limits and reading the project's records.

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| A burst of rows that do not compress passes the listings' bound. | Launches are not paced by what the links can carry. | `tests/listing/test_own_burst.py` |

**Tried for the burst, and dropped.** The site's leader refused a project's launches with 429 once their compressed metadata passed an allowance. The table has the oldest rows at any index
over three simulated seeds, after 200 launches at once with 128 values of 255 random ideographs each, and then three such launches a second.

| allowance | oldest rows |
|---|---|
| None | 11.6 to 28.8 s |
| 2.5 MB at once, and 200 kB/s | 7.0 to 7.7 s |
| 1 MB at once, and 100 kB/s | 4.7 to 5.0 s |
| 0.4 MB at once, and 100 kB/s | 4.4 to 5.0 s |

The last two only just meet the bound, and would refuse the burst of 2.3 MB that `tests/listing/test_bursts.py` shows the links to carry in time. A fixed allowance cannot know what the
links carry. The listing stays true meanwhile: it names the site, to that project alone.
