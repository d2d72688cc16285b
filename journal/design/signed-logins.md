# A token carries its user's own signature

**Decision.** A password or an application credential yields an Ed25519 key, and the directory holds only its public half. A login signs
its own bounds with that key. Every checker verifies this and the signer's signature, and looks up the role in its own copy.

**Result.** A site's or a region node's token key alone acts as nobody. Logins still need no WAN, and a cached check costs what it did.

| check, in two or three runs of `experiments/directory_feed/token_costs.py` on a busy machine | 0.6.0 | now |
|---|---|---|
| cached, which is what a launch pays | 0.5 µs | 0.3 to 0.5 µs |
| after a change to the directory | 8 to 9 µs | 13 to 22 µs |
| first sight | 100 to 138 µs | 166 to 242 µs |
| characters in a token | 320 | 444 |

## The problem

Any site must log users in while it is cut, and its tokens must work everywhere. So every site believed every other, and one
cabinet's key deleted any tenant's server anywhere ([stolen keys reach far](../bugs/stolen-keys-reach-far.md)). Having regions sign
every token was tried then, and put the WAN into every login.

## Where the key comes from

Old disks and backups hold each secret's 32-byte scrypt digest, so the key must not follow from that.

| option | verdict |
|---|---|
| The digest is the private key, and only the public key is stored | Any old disk then holds every private key. |
| A second scrypt under a fresh random salt, at the next login | Sound, and it was the plan. But nodes of 0.6.0 need the digest during an upgrade, so setting a password takes two hashes of 41 ms, or depends on the upgrade's stage. Two first logins draw different salts, and a restore that forgets the salt ends every token. |
| Ask scrypt for 64 bytes, and take the second 32 | **Chosen.** |

The choice departs from the plan of a fresh salt, and is as safe. scrypt's last step is PBKDF2, whose block *i* is an HMAC, keyed by the
password, of scrypt's mixed state followed by *i*. So each block has its own salt, the first is the digest that 0.6.0 stored, and
the second cannot be had without the password. A thief can only guess, at one scrypt a guess, as with a fresh salt. The key is the same wherever
and whenever it is derived, so storing it twice, or losing it in a restore, does no harm.

A node remembers right passwords, and so must remember their keys. It masks each with an HMAC of the password, so its memory alone gives no key.

## Secrets that have no key yet

Only a region that is shown the secret itself stores a key, through the call that already countersigns admins. So a thief with a site's
certificate and an old digest registers nothing. Sending the region just the public key would have let that thief take any account that had not logged in yet.

Until its key is stored, a secret's token also carries an HMAC by the digest. Every site could make that, so the token counts only if a region signed it, or at its
own site. A cut site thus keeps serving, and so does the fleet while the user's home is lost. Once the key is stored the HMAC counts for nothing, and the
token's real signature makes it good everywhere.

## A checker must now know the user

0.6.0 took a token as good [unless there was evidence against it](tokens.md). But a thief can write a sequence from the future into a token, against which
there is never evidence. So the user, the project and the role must be in the checker's copy. If they are not and the copy is behind, it catches up. A transaction
or a read at another site waits for that (`Lagging`), so a new user's first forwarded call gets no error. The cost is 503 at a site that was cut before it copied the user. Four tests
had relied on such a token being believed.

A node that is not level takes a witness's word for the token, but caches no verdict, or a forged sequence would outlast a lost role there.

## When unsigned tokens stop

A token of 0.6.0 and a forged one look alike, so there is no way to honour only the first.

| option | verdict |
|---|---|
| Honour them for 12 more hours | No client logs in again, but the hole stays open after the operator was told that it is closed. |
| `skerry restart` ends them | A fleet that was upgraded by its service managers would never get there. |
| Regions ask every group, and end them once none is old | **Chosen.** A silent group delays it by an hour, so that a dead site does not keep the hole open. |

The sign is the first [tick](counted-time.md). A wrong guess on the way: the first draft looked for the words with which a store refuses an unknown
procedure, but a node refuses an unknown call in other words, so every old node would have passed for a silent one.

## Admins' passwords

A stolen site can guess at every password. The two commands that make an admin, `skerry fleet create` and `skerry fleet admin`, always generate 128 bits. Refusing any other
password for an admin was weighed, and not built.

| option | verdict |
|---|---|
| Refuse the admin role to a user whose password was chosen | No stored hash says which it was, so every admin of 0.6.0 would be locked out. `openstack role add admin` would always fail, as Keystone's API has no way to hand back a generated password. |
| Refuse an admin's login with a short password | Length does not show that it is random, and a thief who guessed it can change it to a long one. |
| Keep admins' hashes from sites | Nobody could administer a cut site, and a user's hash is everywhere before the role is given. |

So an admin who gives that role to a user with a weak password still opens the fleet to a thief with a site's disk.

## What is left

A thief with a token key and a live token can make what an exchange of that token could, until the login's end. Revoking the login's own token ends those.
A thief with a site's disk and its key acts at that site as any user whose secret has no key yet. A region node's certificate still edits the directory.
[The guarantees](../../docs/guarantees.md#access) give the limits.
