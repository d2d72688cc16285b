# What a failed background job costs

**Decision.** Only the store ends a node. `Runtime.keep` begins a loop or a leader's duty again after a growing pause, `Runtime.isolated` confines a failure to one
item, and the doctor names the job. The simulator still stops at any of these.

**The problem.** Any exception in a background task ended its process, as "safer than going on". But the next leader meets the same data. One planted
`KeyError` in upkeep killed a site's leader every 10 s, and [a removed directory](../bugs/lost-image-directory-killed-its-node.md) killed all three nodes.

| Option | Verdict |
|---|---|
| Log every failure and go on. | Dozens of jobs are endless loops, or clear a flag as their last statement. Each would stay dead, which is worse than a restart. |
| Run every failed job again. | A coroutine cannot be rewound, and some jobs must not be repeated: a fence would act on an old decision. |
| Give up leadership. | It moves the failure to the next leader, and costs an election each time. |
| Repeat the jobs that are safe to repeat, and have the doctor name any other as stopped. | **Chosen.** |

Every duty already begins afresh in each term. It then finds all earlier writes applied, so a duty that begins again first commits an empty write.

**What still ends a process.** The log's writer, a snapshot, a Raft message, and a watcher of the store, whose copy would otherwise be wrong without saying so.
An agent or an API worker also ends for a job that cannot begin again. It costs no vote, the doctor does not hear it, and an agent that had
stopped watching its guests would leave their states wrong.

**Cost.** A job that runs once, and fails, may leave its part of the node stuck until an operator restarts it. Upkeep, the keeper of
reserved room and [several sweeps](../bugs/failed-job-holds-up-other-work.md) isolate their items. In any other duty, an item that always fails holds up those behind it.

**Tests.** `tests/monitoring/test_failed_jobs.py`.
