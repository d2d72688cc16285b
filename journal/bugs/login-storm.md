# One tenant's logins got other tenants' logins refused

Found by a model, testing the HTTP API on real processes.

**How it showed.** While 400 clients of one tenant logged in again and again, 35 of another's 38 logins got 429.

**Cause.** All logins were queued and paced as one project.

**Fix.** A node remembers a keyed digest of each login that succeeded, and a repeat of it queues as its user's. Going by the
name in the request would let anybody fill a victim's queue, or make as many queues as it liked.

**Cost.** One digest a login. A user's first login at a node still shares a queue with wrong guesses.

**Test.** `test_a_repeated_login_does_not_queue_behind_another_users` in `tests/api/identity/test_crowds.py`.
