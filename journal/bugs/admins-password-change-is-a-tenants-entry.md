# An admin's change of its own password is filed as a nameless tenant's

**Open.** Found by a model, testing the clients. Its test in `tests/monitoring/test_audit_gaps.py` is expected to fail.

## What happened

An entry should name its user, and admins' entries should be kept where tenants cannot push them out.

An admin sent the call of `openstack user password set`, with its token, and got 204. Neither `skerry audit --admins`
nor `skerry audit admin` showed it. Its entry had no user, and both the entry and the receipt were in the tenants'
files.

## Cause

The route is public, so `request.authenticated` stays empty. `src/skerry/api/recorder.py` works out the caller only for
a login.

## What could mend it

Let the handler say whose password it has checked.
