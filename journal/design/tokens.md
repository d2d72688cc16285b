# Tokens that a stolen site cannot turn into an admin's

*Partly superseded by [signed logins](signed-logins.md): a token now needs its user's own signature, and a checker must know its user and role.*

**Decision.** Any site signs tokens, and a token is good unless a node has later evidence against it. An admin's rights
count only from a region, or at the signer's own site.

**Result.** A check takes 0.5 µs when cached and 144 at first sight, and waits for nobody. Two ways up from a stolen
site remain: a weak password, and watching an admin log in.

Any site must issue tokens that work everywhere, even while cut off, and edge cabinets get broken
into. The check also sits on every request, and inside transactions, where it cannot wait.

## Good unless there is evidence against it

The first plan looked up the token's user, project and grant, and asked their homes after a miss.
But a launch forwarded a moment after its user was made would then get 503 from the transaction at
the other site. So a token carries the sequences that its signer saw, and a node refuses it only on
later evidence: a record whose `tokens_from` is higher, or one that is absent from a copy settled past
that point. No clock is compared except for expiry, so a password change voids the right tokens
however wrong a site's clock is.

| check | cost |
|---|---|
| first sight: parse, verify the signature, read the copy | 144 µs |
| read the copy again | 11 µs |
| cached | 0.5 µs |

Any directory change marks every cached verdict for re-reading, and keeps the verified signature.
At 11 µs, tracking which tokens a change affects is not worth its code.

## A key that the node has not heard of

A node that missed a rotation gave 401 to good tokens, as it asked only about unknown signers. It now
asks about any token that fits no key. Anybody can make such a token, so the node asks each home once a
second at most, and remembers each failure until the signer's keys change.

| alternative | why not |
|---|---|
| Name the key in the token | A forger names an unknown one, so the node must still ask. |
| Refuse at once if the node asked a moment ago | A key can be published and used within that moment. |
| Compare the token's time of issue with the last answer | A forger picks the time, and a wrong clock would refuse good tokens. |

The price is 503 for a forged token at a cut site, which cannot tell it from a good one.

A forged token is tried against each of its signer's keys, so their number needs a bound. Keeping only
the latest four voided live tokens in silence. The bound is now on the rotation, which a timer or a
retry can repeat: it leaves out a node that has eight old keys. A replacement or an enrolment is never
refused for this, as it may be urgent, and each takes an operator's one-time token.

## Ways up from a site's key

"A region signs admin tokens" is not enough, as a site can sign a member's token in an admin's name.
Each of these would have led from there to the whole fleet, and each has a test:

| way up | what stops it |
|---|---|
| Send the region the stored hash, or say that the password was right | The region takes only the secret, and hashes it itself. |
| Exchange the forged token for one in the admin project, perhaps through an honest site | An `elevated` claim is set only by a secret, is never gained in an exchange, and counts only from a region or at the signer's own site. |
| Change the admin's password with it | The user's home checks the original password. |
| Make an application credential with the admin role, or put a new secret on an existing one | The home allows only the token's own roles, and no edits. |

A cut site may host a member of its region, which it can still reach. That member confirms a quorum
before it signs, so the site's admin tokens stay local there too.

Elsewhere, a local admin token could have counted as a member's. We answer 401 instead, because stock
clients then log in again and get a region's token, where a 403 would stop the script.

Two ways remain, and the manual states them: guessing a weak password from its hash, and watching an
admin log in. Keeping admins' hashes from sites would close the first, but then nobody could
administer a cut site.

## Passwords

A hash takes 56 ms, or 68 with fresh memory
([hot-site.md](hot-site.md#memory-and-disk-under-churn)), and the stock client logs in for every
command. A node therefore remembers right answers as keyed digests in memory, and equal attempts
share one hash. One limit for the node would let guesses at one account shut out all others, so each
account also has its own.
