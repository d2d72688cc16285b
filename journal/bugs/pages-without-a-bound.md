# Pages of images and flavors had no bound in bytes

**Found by** a model, testing the API's limits.

**How it showed.** Two tenants' large pages of images took all the memory that a node holds for replies, and a third
tenant's listings got 429.

**Cause.** These pages ended only by their count, and JSON writes a control character as six.

**Fix.** They end with the row that passes 4 MiB of output, and link to the next. So does a page of servers, which had counted
its stored bytes, and could be six times its bound.

**Cost.** More pages.

**Tests.** `tests/api/test_page_sizes.py`.
