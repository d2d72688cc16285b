# Nothing refuses a change that ends access

**Decision.** Past 1,000 revocations, a user's further ones go into a few shared records that forget their oldest entries by voiding older tokens. An admin's
edit that loses a race goes next. The operator's directory can always make an admin.

**Result.** Any number of logouts leaves a leaked token revocable, and a user's revocations take at most 1,000 records and 16 more for each secret.

## The problem

A job that logged out 1,000 times made every later revocation of its user get 403. The limit was there because every site stores every revocation.

| option | verdict |
|---|---|
| No limit | One tenant fills every site's disk. |
| At the limit, void all of the user's tokens | A restricted credential could log its owner out everywhere, and would at every thousandth job. |
| Delete the oldest records, and raise a floor in another | The log is compacted, so the floor's entry can move behind the deletions. A site that is cut between the two accepts a token that it knew to be revoked. |
| One record for each secret, with its latest ids and its floor | Atomic, but it keeps either few ids or 25 kB, which each logout sends to every site. |
| Sixteen such records for each secret, of 64 ids each | **Chosen.** A logout sends under 2 kB, and a token ends early only after about 1,000 later logouts with its own secret. |

The floor is a sequence of the home's log, and a login signs how much of that log it saw. No clock takes part.

## Other ways to be refused

| what was looked at | finding |
|---|---|
| Edits by version | A user who changed the password in a loop near the home made an admin's disabling and deletion get 429, in the simulator. The home now keeps the record for an admin who lost. |
| The queue of password hashes | A storm of logins shed an admin's reset. That now has its own thread, and so has a user's own change that comes with a token. Users take turns on it, so one user's flood delays an admin by one hash. With no token, a change cannot be told from a guess before it is hashed, and so stays in the common queue. |
| A transaction's 8 MiB | A project's deletion took its members' credentials along, with no bound. It now takes 5,000 records at most, and the rest are inert. |
| A token that is good at one site | Any other site called it invalid, and so would not revoke it. |
| The last admin | Refusing to remove it would itself refuse a change that ends access, and two homes could each remove one of the last two. `skerry fleet admin` is the way back. It sets the password before it gives the role. |
| A home that is lost, cut off or being restored | It still refuses, with 503. Only letting other regions accept such a change can mend that. |
