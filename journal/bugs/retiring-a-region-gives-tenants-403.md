# Retiring a region can give a tenant 403

**Open.** No fix has been tried yet.

**Found by** a model, checking a record of clients' requests.

**How it shows.** During `region retire`, with a site's node dead, a read of the tenant's own server can get 403, "The certificate of ... does not allow deliver".

**Cause,** from reading the code. `net/rpc.py` takes a relayed call only from the site's own region. A site that has yet to hear of its new one answers `Forbidden`, which reaches the client.

**Test.** `test_a_tenant_gets_no_403_from_a_site_that_has_yet_to_hear_of_its_new_region` in `tests/operations/test_open_members.py` is expected to fail. It retires nothing, but sets the site's map to differ from the relay's.
