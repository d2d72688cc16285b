# A snapshot at a host that missed an upgrade vanished

**Found by** a model, testing upgrades on real processes.

**How it showed.** The snapshot got 202 and was recorded as a success, and its image then got 404.

**Cause.** An agent of 0.6.0 reports an operation that it does not know as done, and the site did not know its agents' releases.

**Fix.** An agent greets its site with its format, which the host's record keeps. Each operation names the first format that has it, and the place where a step instructs a host refuses with 503.
If the agent goes back while a snapshot is pending, the failure is recorded. The doctor names an old agent.

**Cost.** One field in each host's record.

**Test.** `tests/images/test_snapshots_at_old_hosts.py`.
