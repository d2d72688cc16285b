# The bytes that a process holds for its clients

**Decision.** Unanswered requests and unread replies count against their project, which may hold only as much as it leaves free of 128 MiB.
Reading pauses while a request waits behind another. At the limit of connections, the projects that have the most lose some.

**Result.** A project that stalls every connection locks nobody out. A connection that pipelines behind an unread page holds that page and one more read, where it held 17 MB.

## The problem

Only idle connections made way for new ones, and one with an unread reply was not idle. So the new connection was the one that went, and `/healthz` failed.
Nothing ever paused reading, so 30 connections with 16 bodies each took a node from 55 to 550 MB.

## Options

| option | why, or why not |
|---|---|
| Refuse what does not fit, with 429 | Chosen. A tenant on a slow link is told to slow down, and its replies under way stay whole. |
| Close the oldest stalled connections | It is simpler, but an honest client loses answers, perhaps to changes. It remains only for a stalled reply that has no room and cannot be refused. |
| A limit for each connection | 4,096 connections times the largest page is 16 GiB. |
| A limit on a project's connections | A balancer's connections serve many projects, and a limit would bind while the node has room. |

## What is not counted

Requests and replies under 8 KiB are bounded by the number of connections, so the main job's calls skip the books. The kernel keeps up to 128 KiB unsent for each connection, set by `TCP_NOTSENT_LOWAT`.
TLS keeps about as much in buffers that the transport does not report, which is why a reply is written 64 KiB at a time.
