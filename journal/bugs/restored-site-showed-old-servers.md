# A restored site showed its backup's servers as current

**Fixed.** While a silent host may have a later record of a server, its site does not show the server, edit it, or refuse a step because of
its state. The answer is 503. The rule is `require_current` in `compute/site/settings.py`, and `tests/compute/test_restored_reads.py` has the histories.

## The problem

The outside check found it (`restores`, seed 7403). Near the end of a restore, a server's own site answered a read with 200, an age of 0 and
the backup's description. Two later edits had been confirmed. Another edit followed 0.2 s later, so the record could not say whether
the read was stale or the edits were lost.

The simulator gives the same answer for as long as the server's host stays silent, and the edit comes back with the host. So the fault is a stale read.
Edits already waited for the host, and lists named the site, but a read of one server waited only if the backup lacked that server.

Two more routes had the same fault:

- A step got 409 for a lock or a state that only the backup had, as those checks came before the wait.
- A node and its workers share rendered answers, keyed by the stored row. A site that learns of a loss while it runs keeps those answers,
  which would have bypassed the new rule. The key now includes the site's latest restore.

## Options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Show the row as `UNKNOWN` | A read at a server's home is promised to be linearizable or refused. Replies with tags or metadata have no status to mark. |
| Refuse every read until every host is heard | One dead host would hide the servers that run on all the others, although they can be edited. |
| Apply the edits' rule wherever a server is looked up for a caller | Chosen. A site that was never restored reads one number and no further record. That cost was not measured. |

## What remains

A fence given since the restore is the operator's word, so the fenced host's servers are shown as the backup had them.
A site whose disks all went back unannounced shows its old rows until a host or its region reveals the loss.

**A later change.** Refusing without a wait failed a real test, which reads a server as its agent starts. A server's read now waits, as a change does, for the first seconds after a restore.
