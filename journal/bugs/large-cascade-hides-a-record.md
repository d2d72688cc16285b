# A large unconfirmed deletion hid a confirmed record

Known in 0.7.0, and taken for fixed until its test failed again in CI. It was first seen in the simulator.

A site was cut while a user made a key pair, which got 201. The user's deletion then got 504. After the heal that site listed no key pair,
though it must go on showing one [until the deletion is confirmed](../design/shown-once-confirmed.md).

**Cause.** A home keeps a copy of each log entry that an unconfirmed change replaces, but only for the transaction's first 2 MiB.

**Why it seemed fixed.** Sites now [pass batches on](../design/keepers-pass-changes-on.md). When another site answered before the home, the healed site got
the key pair from it. We took the expected failure off without asking why it passed, and an unrelated change of timing reversed that race.

**Options.** None of these was built.

| Option | Why not |
|---|---|
| Keep every replaced entry | A user's credentials can pass a transaction's 8 MiB, and that user could then not be deleted or disabled. |
| Leave what does not fit to [the later steps](../design/cascades-in-steps.md) | A deleted user's key pairs would show meanwhile, and a disabling must erase its credentials at once. |
| Copy the entries in transactions ahead of the change | It needs a rule for dropping the copies if the change never comes. |

**Fix.** For an entry that does not fit, the home keeps only the record's keys, and sends those in its place. Only a site that missed the entry gets them.
It answers 503 to a read that meets that record, until the cascade is confirmed. A site of 0.7.0 ignores them, as it does any unknown kind of entry.

**A preview did the same.** A small unconfirmed edit could overtake a large confirmed one, which was then dropped as superseded when its turn came.
The site now takes it for the version that the unconfirmed edit has replaced.

**So did a preview of a deletion.** A model that tested this fix on real processes made 100 large key pairs during a cut. After the user's unconfirmed deletion, the healed site listed 48 with a 200.
The other 52 deletions had come in a preview. To delete a record that the site never had left no former version, so the key pair had no place to go when its turn came. The site now makes that place then.

**Cost.** Those 503s, and a few dozen bytes for each record past a cascade's first 2 MiB.

**Tests.** `test_an_unconfirmed_cascade_hides_no_confirmed_record` and the two `test_a_preview_of_an_unconfirmed_*`, in `tests/operations/test_confirmed_changes_show.py`.
The first one's small case used to ask for the key pair, and now asks for that 503, and for another user's key pairs to be listed.
