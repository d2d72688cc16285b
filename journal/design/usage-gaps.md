# Usage after a restore is whole, or its gap is named

**Superseded in part:** usage now comes back with [the archive](replaying.md), and only the gaps remain.

**Decision.** A host's note of a delete carries that server's usage. A site records the period that each restore made it
forget, and refuses a report that touches this period unless every host has told all that it saw.

**Result.** In a lab of three sites, five lines were equal to the millisecond before and after each of two restores. Three
were of servers that came and went since the backup. With one host fenced the report got 503, and it was equal again once
that host returned.

## The problem

A server that was made and deleted since the backup was in no record and on no host, so a bill was short and did not say so.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse every report that touches a restore | It is simple, but one restore would spoil a month's bills for good. |
| Copy each span to the region | It crosses the WAN for each delete, and still lacks what a cut site did. |
| Take the spans from hosts, and say nothing more | A dead host would make a bill short. |
| Take them from hosts, and name a gap otherwise | Chosen. |

## Counting each server once

| A host tells of a delete that | What stops a second count |
|---|---|
| Ended before the backup | Its revision is not past that of the backup's last deletion. |
| Has been told already | An `EndedUse` row. The span cannot serve, as it may be in a sum by then. |
| Was done again under an older backup, before a newer one was restored | The server began before the backup's last change, and the site has a span or a sum that may be its own. |

Those rows cost memory for each delete that was lost, so they go 31 days after the latest restore. A host that brings
deletes after that leaves the gap open.

## What went wrong

The first version was short by a quarter of a second for each simulated server. Use ended when the guest was gone, but a
host is told only when the delete was asked for. Use now always ends at the request, so the two agree. A tenant also no
longer pays while a host that is down holds up a delete.

A gap refuses every project's report. The region's list of a site's users could narrow that, but it lacks a project that
first came during a cut.
