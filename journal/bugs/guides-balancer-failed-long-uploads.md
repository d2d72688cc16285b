# The guide's balancer failed long uploads

**Found by** a model, testing stock clients behind HAProxy on real processes.

**How it showed.** With 1% loss between two sites, `openstack image create` of 40 MiB got HAProxy's 504 after 15 s, and the client deleted the image.

**Cause.** The guide had `timeout server 15s` for every request. An upload is answered only once its file has crossed the WAN, which here took three minutes.

**Fix.** The guide lifts that limit for an image's data, to about the most that HAProxy takes. An upload of 12 MiB then succeeded after 57 s.

**Cost.** If a node freezes during a transfer, the client waits as it would with no balancer.

**A second reader's find.** A node that lost its power after it had the whole file left the client waiting for those 24 days, as only HAProxy answered the client's TCP keepalives.
With a mock node, a direct client gave up after 121 s, and one behind HAProxy still waited after 215 s. The guide now has HAProxy send keepalives too, and the client gets 502 after 121 s. A node that answers after 200 s is still awaited.

**Test.** `test_only_an_images_data_may_take_days` and `test_no_upload_waits_days_for_a_node_that_has_lost_its_power` in `tests/api/test_guides_balancer.py`, which reads the guide and runs no HAProxy.
