# Retiring a region can give a tenant 403

**Found by** a model, checking a record of clients' requests.

**How it showed.** During `region retire`, with a site's node dead, a read of the tenant's own server could get 403, "The certificate of ... does not allow deliver".

**Cause.** A site takes a relayed call only from its own region. One that had yet to hear of its new region answered `Forbidden`, which is final and reached the client.

**Fix.** It still refuses the call, but as `Unavailable`, so the caller tries another way. No other right depends on which region a site is in.

**Cost.** None.

**Test.** `tests/operations/test_changed_region.py`. It retires nothing, but sets the site's map to differ from the relay's.
