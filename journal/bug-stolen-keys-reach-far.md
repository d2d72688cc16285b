# Open: stolen keys reach far

**Found by** a model, reading what the manual says that each key allows.

**How it shows.** One site's token key deletes a tenant's server at another site, and rights that a site makes up are spent
elsewhere. Every site holds the admin's password hash. One region node's key makes an admin.

**Cause.** A site that is cut off must log users in and trade rights by itself, so others trust its word.

**Not yet tried.**

**Tests.** `tests/directory/test_stolen_keys.py`, expected to fail.
