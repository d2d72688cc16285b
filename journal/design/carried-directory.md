# The operator's machine carries the directory to a site that it restores in a cut

**Decision.** A restored site lets nobody in, not even `admin`, until it has each home's present log. `skerry group restore` reads those logs from
the regions and hands them to the site, so a cut site serves all its users if the operator reaches both ends.

**Result.** In `tests/operations/test_carried_directory.py`, the former password gets 401 and the present one works, with the cut still in place.
If the operator reaches no region, both get 503 and the command says so.

## The problem

A restored site refused every login but that of the user `admin`, so that somebody could use it. A leaked password that had since been changed then
made its holder an admin there. The new test also showed that the *present* password got 401, as the password was checked before the restore was.

## Options

| Option | Why not |
|---|---|
| Keep the exception | It is the most valuable account, and the one most likely to be changed after a leak. |
| Refuse everybody until the heal | Right, but a restore in a cut is then of no use to tenants. It is what remains if the operator reaches no region. |
| The restore makes a password for that site alone | It is a new kind of secret to store and end, and it serves only an admin. The operator's commands already work by certificate. |
| **Carry the logs** | Chosen. The operator may already read and change the directory, so nobody gains a right. |

With no region in reach nothing better exists: the backup and the request are the same whether or not the password has changed since.

The batches name the epoch in which the site asked for them. Otherwise a late message of one restore could end the wait of the next.
