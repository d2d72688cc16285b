# A change notes what it ends, and the leader erases that in steps

**Decision.** A lost role, a disabling or a deletion stores one `DueCascade` row. The region's leader works those rows off, 100 deletions at a time and four times a second (`directory/cascades.py`).
Meanwhile every read and login takes the ended credentials for deleted (`directory/lapses.py`).

## The problem

A project may have any number of users, each with 1,100 credentials and trusts. Deleting 18,000 in the transaction that copied their cause [stopped a region's feed](../bugs/deleted-project-stopped-a-feed.md).

## Options

Only the last was built. The figures are computed.

| Option | Verdict |
|---|---|
| Stop at a number, as the home did | The rest stay listed, and use up their users' limits. |
| Copy only as much of a batch as has room for its cascades | Revocations behind that batch wait for the whole cascade. |
| Erase while there is room, and note the rest | Two paths, of which the second hardly ever runs. Deletions of credentials are also sent ahead of other changes, and 18,000 of about 70 bytes fill the worst link for 20 s. |
| **Always note, and erase at a steady pace** | One path, which a restored region already used. 400 a second take under half of that link. |

## What stays in the change's own transaction

A disabled user's credentials do, as a restore or a move gives them new sequences, and nothing could later tell them from those made after an enabling. Their limits bound them.
So do the first 4,000 belongings of a deleted user or project. Roles come last, since only they have no limit, and a role whose user or project is gone is never shown.

## Hiding and erasing

A copy hides a credential whose role is absent once it has the project's log as far as the credential's maker had. That is the rule for tokens.
Erasing needs more: a stored row that names the change. A move leaves that row behind, so the heir looks for the change in its log, with the same test.

## Cost

A role's removal takes one more commit at each region, if that user has any credential. No format changed, but a `DueCascade` with no user now stands for a deleted project. An older leader ignores it.
