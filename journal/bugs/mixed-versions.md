# Mixed versions passed quotas, and only the changelog warned

**Found by** a model, running 0.4.0 beside 0.5.0 on real processes.

**How it showed.** A region that was restored on 0.4.0 let 25 servers run under a limit of 10. A site that enrolled with
0.4.0 was never counted, and a leader of 0.4.0 acknowledged a lower limit too early. `host drain` at such a site moved its
server and reported failure.

**Cause.** No command looked at a version. Links cannot, as every release speaks `skerry/1`.

**Fix.** The commands ask the machines (`node/repair/versions.py`), and an enrolling machine states its own. Restarts,
enrolment, restores and drains refuse a fleet with anything older than 0.5.0. Beside 0.5.0, a group does not go back in time
until its own nodes are upgraded, nor a region until all are. [The manual](../../docs/reference/repair.md#upgrade) has the table.

**What remains.** A machine that does not answer is passed over, or one cut site would stop every repair. Nothing stops a
node that is started by hand on a later version.

**Cost.** These commands first call every node, which takes 2 s if any is silent. A group that fails in the middle of an
upgrade must have its nodes upgraded by hand before it is restored. A machine of 0.5.0 cannot enrol or rejoin, as it does
not say that it is not 0.4.0.

**Tests.** `tests/operations/test_mixed_versions.py`, and the last test of `tests/node/test_enrolment.py`.
