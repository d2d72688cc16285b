# One interface for what a server holds

**Decision.** What a server holds beside room and quota is an attachment. Each kind is a folder of
`compute/attachments/` with the functions of `interface.py`. Addresses are the first kind.

**Result.** A launch costs what it did, and no reply changed. A small second kind in `tests/compute/test_attachments.py`
is offered, reserved, released and checked with no change to `compute`.

## The problem

The launch, a failed boot, a deletion, the blueprint, the cross-check, the comparison after a restore and the handling of
stray guests each had their own lines for a server's address. Ports, pinned CPUs and volumes would each have added
theirs to the same seven places.

## Why a reservation has two halves

The first sketch had only `reserve`. But a keyed launch commits its refusal, so whatever a kind had written before
another refused would have leaked. And a batch learns how many servers it makes only after every kind and the quota have
had their say. So `offer` reads and may refuse, and `reserve` writes and cannot fail.

## The cost of a launch

These are the microseconds of `Launches._launch`, run 100 times in a leader's transaction, as the best of 400. Each
version was run three times in turn with the old one, on one core of a busy machine.

| Version | No address | With an address | Old one, in the same runs |
|---|---|---|---|
| Every kind offers something for every launch | 34.6, 35.0, 35.4 | 38.7, 40.7, 39.3 | 33.1 to 33.7, and 36.6 to 37.8 |
| A kind that is not asked for offers `None`, and is skipped | 34.5, 35.9, 34.9 | 40.1, 40.8, 38.4 | 32.5 to 35.8, and 37.7 to 46.6 |
| And a single launch builds no `partial` | 33.0, 34.2, 32.2 | 37.3, 37.6, 35.9 | 32.4 to 34.2, and 36.3 to 38.9 |

The interface costs 1 to 2 µs. Skipping showed no gain by itself, within that noise, and was kept because it spares each
kind a case. The last change is unrelated to attachments, and saves about as much as they cost.

## A wrong guess

The simulator's digests were expected to stay the same, and all 20 changed. The address's row is now written before the
server's, so the same transaction has other bytes. With the parent changed to write in that order too, all 20 were equal.

## What is left out

A kind that belongs to one host must also narrow placement, and be claimed afresh when its server moves. No such kind
exists yet, so those two functions were not guessed at.
