# An admin's change of its own password is filed as a nameless tenant's

**Fixed.** Found by a model, testing the clients. Its test is in `tests/monitoring/test_audit_gaps.py`.

## What happened

An entry should name its user, and admins' entries should be kept where tenants cannot push them out.

An admin sent the call of `openstack user password set`, with its token, and got 204. Neither `skerry audit --admins`
nor `skerry audit admin` showed it. Its entry had no user, and both the entry and the receipt were in the tenants'
files.

## Cause

The route is public, so `request.authenticated` stays empty. `src/skerry/api/recorder.py` works out the caller only for
a login.

## Fix

The handler says whose password it has checked, and whether that user has the admin role. The change's receipt still names nobody. It costs one local read.
