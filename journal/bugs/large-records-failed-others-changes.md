# A tenant's large records failed other users' changes

Found by a model, testing access and server sets on links with 1% loss.

## What happened

A tenant made or edited about a hundred server sets with 30 kB of user data each. Password resets, new projects and other users' key pairs then got 504.

## Cause

Pacing went by the request's route, and knew only servers and images. A change is confirmed only once its site has copied all that came before it.

## Fix

Pacing goes by the record's size, in the editor that every route uses and again at the record's home (`src/skerry/directory/pacing.py`).
Deletions, and changes to users, projects, roles and tokens, are never paced.

## Cost

A project writes 40 kB a second of records over 1 kB. Alike images are no longer cheaper than unlike ones, as the directory's links do not compress.
Many projects together can still fill a link.

## Tests

`test_large_records_are_paced_however_many_endpoints_send_them` in `tests/networks/test_large_plans.py`.
