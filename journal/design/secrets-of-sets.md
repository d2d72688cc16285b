# A set's user data stays out of the directory, and a deleted set is kept until its sites are done

**Decision.** A set's home takes the user data out of the record in the transaction that stores it, and leaves digests. The sites that
the set names fetch it. A deleted set's record is forgotten only on the word of every site that it ever named.

## User data

The directory goes to every site, so one stolen cabinet gave away the user data of every set in the fleet.

| Option | Verdict |
|---|---|
| Encrypt it to the nodes of the named sites. | Every new site, replaced node and rotated key would rewrite the record, and somebody must hold the text to do that. |
| Keep ciphertext in the directory, and its key at the region. | It needs the same fetch and the same deposit, and every site still stores 32 KiB. |
| The endpoint stores the text at the region, and then edits the set. | A failed edit leaves an orphan, and a cleaner can race the edit. |
| **The home splits the record as it stores it.** | Chosen. It is one transaction, and an endpoint sends what it always did. |

Members are stamped with digests of the whole template. The record now carries those digests, so no set rolls in the upgrade, and a
reader's status needs no secret. They let a stolen site test a guess of the whole text, which matters only if all but a weak password is known.

The text is deposited, as a restore must not lose a confirmed change. So the region's five trustees have it too. A site that hears a
change and is cut before its fetch launches nothing for that set until it heals.

## Deleted sets

A site deletes a set's servers only on a record that says so, because a copy can lack a record for other reasons. A project kept its
last 100 such records, so a site that was cut for longer kept servers that their owner had deleted.

Sites could report on every deletion, but that is a call for each site of each set. So the last 100 stay as before, which also covers
a site that is restored from an older backup, and the region asks only about older ones. Most projects never cause a call.

The older records could count against the limit of 100 sets. But then replacing one set of a full project would be refused until the
sites had answered. They have their own limit of 300.
