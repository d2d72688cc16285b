# A large unconfirmed deletion hides a confirmed record

**Open.** Known in 0.7.0, and taken for fixed until its test failed again in CI. It has been seen only in the simulator.

A site was cut while a user made a key pair, which got 201. The user's deletion then got 504. After the heal that site listed no key pair,
though it must go on showing one [until the deletion is confirmed](../design/shown-once-confirmed.md).

**Cause.** A home keeps a copy of each log entry that an unconfirmed change replaces, but only for the transaction's first 2 MiB.

**Why it seemed fixed.** Sites now [pass batches on](../design/keepers-pass-changes-on.md). When another site answered before the home, the healed site got
the key pair from it. We took the expected failure off without asking why it passed, and an unrelated change of timing reversed that race.

**Options.** None was built.

| Option | Why not |
|---|---|
| Keep every replaced entry | A user's credentials can pass a transaction's 8 MiB, and that user could then not be deleted or disabled. |
| Leave what does not fit to [the later steps](../design/cascades-in-steps.md) | A deleted user's key pairs would show meanwhile, and a disabling must erase its credentials at once. |
| Copy the entries in transactions ahead of the change | The one to try. It needs a rule for dropping the copies if the change never comes. |

**Test.** The small case of `test_an_unconfirmed_cascade_hides_no_confirmed_record`, in `tests/operations/test_confirmed_changes_show.py`, is expected to fail.
It now stops the other site, so the home alone answers.
