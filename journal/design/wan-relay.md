# The lab's WAN is a relay that works out what TCP would do

**Decision.** The lab's WAN is a relay on a bare epoll loop, which delays bytes as TCP would under loss. It needs no
root.

**Result.** At 250 ms and 1% loss, it is close to the kernel's TCP on small messages, and carries 67 kB/s flat out
against 80 to 90. A message costs 47 µs.

## The problem

The lab needs delay, loss and cuts between sites, outside the nodes and without root. Loopback loses
nothing, and a relay cannot drop bytes from a stream. Yet loss decides the tail: one lost segment on a
quiet connection costs a round trip plus 200 ms, five times the launch target.

## Options

| option | outcome |
|---|---|
| `netem` in network namespaces | Exact, but it needs root or unprivileged namespaces, and a kernel module. The kernel at hand answered "Specified qdisc kind is unknown". |
| A TUN device that delays and drops packets | Real TCP, but it needs the same privileges, and it handles every packet, acknowledgements included. It became the yardstick below. |
| A fixed penalty for a share of messages | Not built. It has no window, so a far connection would carry any rate, and the listing streams would look better than they are. |
| A relay with a model of TCP | Chosen. |

## The model was wrong where it mattered, and passed its tests

The first model had tests for the timeout, fast retransmit and slow start, and matched the Mathis formula
for bulk transfer within 25%. Then the same traffic went through it and through the kernel's CUBIC, at
250 ms and 1% loss:

| traffic on a connection | real TCP | first model | now |
|---|---|---|---|
| 300 bytes once a second, mean | 132-133 ms | 131 ms | 131 ms |
| 300 bytes 100 times a second, mean | 171-182 ms | **10,547 ms** | 174 ms |
| 60 kB every 3 s, p50 | 893-972 ms | 1,125 ms | 876 ms |
| flat out | 80-90 kB/s | 77 kB/s | 67 kB/s |

The model gave each message a segment of its own. At that loss the window is about 12 segments, so a
connection could carry 50 messages a second, however small. Real TCP packs whatever waits for the window
into full segments. Small frequent messages between regions are what Skerry sends, so every lossy figure
would have blamed the fleet for the lab. The fix is six lines, and has a test. The same run showed that
halving the window was too harsh, so the model now takes CUBIC's 30%.

At 30 ms it is still kinder than TCP on bulk transfer, 607 kB/s against 469. The cause was not looked for.

## The loop

Five processes, 21,000 connections, 40,000 messages/s; three runs each, alternating, on a busy machine:

| | cores | late, p50 | late, p99 |
|---|---|---|---|
| uvloop's transports and timers (`experiments/relay/on_asyncio.py`) | 2.2-2.4 | 0.72-0.96 ms | 2.1-9.1 ms |
| epoll, one heap and short sleeps | 1.9 | 0.22-0.25 ms | 1.6-2.1 ms |

libuv's timers count whole milliseconds, which adds about a millisecond to each round trip. That, and the
need to reset or silence a socket at an exact moment, chose the bare loop. CPU did not: the guess had been
20 µs a message, and it is 47 against 58.

Fewer relays are cheaper, as one wake-up serves more: 43 µs a message with three, and 64 with ten. A
process here may open 20,000 files and a connection takes two, so the default follows from the links that a
fleet will open: one relay for a small fleet, two for 100 sites and ten for 300.

A longer shortest nap pays for the extra relays. One run of 5 s each, on a quieter machine than above:

| relays | messages/s | shortest nap | cores | late, p50 / p99 |
|---|---|---|---|---|
| 5 | 40,000 | 0.2 ms | 0.96 | 0.15 / 0.33 ms |
| 9 | 33,000 | 0.2 ms | 1.00 | 0.12 / 0.32 ms |
| 9 | 33,000 | 0.7 ms, chosen | 0.86 | 0.40 / 0.82 ms |

The lower rate is an estimate for a fleet whose forwarded calls cross the WAN once each way, and not twice.

Counting delay from the kernel's arrival stamp, instead of from the read, was meant to save wake-ups. It
saved no CPU (47 µs against 48). It stays because a relay that reads late then adds nothing: with ten
relays, p99 lateness went from 1.08 ms to 0.42 in one run each.

## Cuts

Closing connections at a cut would tell both ends at once, which a real cut never does. The relay holds
the bytes, repeats them on TCP's doubling timer, and loses resets. So a request sent during a cut can land
after the heal, even though its sender has given up and closed. That is the case behind the rule that an
unanswered attempt is a 504 and never a 503.
