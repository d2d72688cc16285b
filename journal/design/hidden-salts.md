# No site can guess at an admin's password

**Decision.** A user's home hides the salt of a chosen password that may be an admin's, under a key that only regions hold. Regions check such a password. Sites still check
tenants' passwords, and random ones.

**Result.** In `tests/directory/test_hidden_passwords.py`, no row of any site's store has such a salt. In a lab, a search of one site's files found a tenant's chosen password by guessing, and not an admin's.
A cut site serves as before, except that it refuses this one kind of login.

## The problem

Every site stored every password's hash, so a thief with one cabinet's disk could guess at an admin's, and then own the fleet. The manual only advised long passwords.
Whatever a cut site can check, its thief can guess at. So some login had to stop working in a cut.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse chosen passwords for admins | It breaks `openstack user create --password` followed by `role add admin`, and a stored hash does not show how its password was made. |
| Send sites the record without its hash | A region is restored from its sites' copies, and would lose the password. The login key would have to go too, as it confirms a guess just as well, and sites need it for tokens. |
| A kind of record that only regions get | Every reader of the log needs the filter, and so would the trustees. |
| The operator gives each region's node a secret | It needs a step in enrolment, rotation and the upgrade. |
| **Hide the salt** | Without its 128 bits, neither the digest nor the login key confirms a guess. The record is the same everywhere, so logs, moves and restores need not know. |

Each region makes a key, gives it to one other, and fetches any key that a record in its copy names.

## Two things that a first design missed

- The usual way to make an admin sets the password first and the role second. Sites would have had the open hash in between, and a quiet site keeps its log files for long.
  So a new user's salt is hidden until a role shows what the user is. That costs a tenant with a chosen password one more edit, in the background.
- Sites keep recent signed batches, which held the open record after it had been replaced. They now drop those.

## What is left

- A member who becomes an admin has been exposed, and needs a new password.
- A fleet of one region that restores a backup from before its key cannot check hidden passwords. `skerry fleet admin` is the way back in.
- The upgrade could mark `fleet/admin-password` as random by itself, where it now takes one login.
