# `openstack image save` wrote a refusal into its file

**Found by** a model, testing the stock clients on real processes.

**How it showed.** At a cut site with no copy, `image save` replaced the file with the text of the 503. A refused `import_image` raised nothing either.

**Cause.** openstacksdk ignores the status of both calls, and `api/unread_refusals.py` listed neither.

**Fix.** That client gets their refusals as a 303 that makes it fail. The cost is a less readable message.

**Test.** `test_a_refused_download_or_import_makes_the_sdk_fail` in `tests/api/test_client_gaps.py`.
