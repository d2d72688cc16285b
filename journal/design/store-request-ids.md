# Forgetting request ids without trusting a clock

*Its 15 s rule for late calls is superseded by [One deadline for each request](deadlines.md).*

**Decision.** A caller stamps its request. A home that drops outcomes raises a floor to their highest stamp, and runs
nothing at or below it.

**Result.** A request runs at most once, whatever any clock says, in bounded memory and with no extra round trip. The
options were weighed, not measured.

## The problem

A write is sent again after a change of leader, and an attempt that was stuck in a partition may arrive minutes later. So
a home must remember the ids that it has committed, in bounded memory, and must never run one that it has forgotten.

## Options

These were weighed, not measured.

- **Expire ids by the clock.** A clock that steps back lets a forgotten request run twice.
- **A session for each caller, with sequence numbers.** Safe, but a site would keep state for every node in the fleet.
- **The caller quotes a recent revision of the home.** Safe and small, but a caller has to learn one first. Most pairs of
  sites talk rarely, so most forwarded launches would pay another round trip of up to 250 ms.
- **A stamp and a floor** (chosen). The caller stamps the request with its wall clock. When the home drops outcomes, it
  raises a floor to the highest stamp among them, and it runs nothing stamped at or below the floor.

The last is safe whatever any clock says, because the stamp is only compared with other stamps. Clocks affect only
speed. A caller that is behind the floor, or more than 3 s ahead of the home, is told the home's time and sends a new
request, unless an earlier attempt went unanswered. The upper limit keeps one fast clock from lifting the floor over
everybody else.

## What followed

Each replica can forget on its own schedule, as long as it raises its own floor, so forgetting needs no log entries.

Snapshots need no outcomes at all, only the highest stamp. At a busy site the outcomes are larger than the keys. The price
is that a retry which reaches a leader that has just loaded a snapshot gets 504 instead of its answer.

## A request that was 39 s late

Chaos seed 55009 reported an exceeded quota. An admin had raised a limit through a cut site, whose node was killed before it answered. Its
connection delivered the request 8 s after the heal, and 2 s after a lower limit had been acknowledged. The region's audit trail shows it: a change from
that node at 159.3 s, when no client was sending one. The launches that followed fitted the higher limit.

The manual allowed that, since an unanswered call may land at any time, and the checker assumed 30 s. We could have widened the checker. But an
admin whose lowered limit is silently undone has a wrong answer, whatever the manual says. We had thought that the floor refused anything 30 s old. It
moves only when a write is recorded, so at a quiet home it lags without bound. A home now also refuses a stamp that is 15 s behind its own
clock. Callers already had to expect that of the floor. This bound does rest on clocks, and running at most once still does not.

We first wrote that a late change could no longer undo a later one. [A review](final-check.md#the-change-since-the-run-before) showed otherwise: the stamp is made when a
node reads the request, so a frozen node still runs what waited in its socket, and a change that is under 15 s late still lands. No server can date
a request that its client did not date. Closing that needs a conditional write, which Nova's quota API lacks. The rule also turned more writes into
504s when clocks jumped: 1,274 against 770, in 60 simulated runs.

The 15 s rule has since been replaced by [a deadline](deadlines.md).
