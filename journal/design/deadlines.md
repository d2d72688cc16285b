# One deadline for each request

**Decision.** A request has one deadline, which each link converts to the next node's clock and the leader checks as it
places the transaction. Nobody hears "unknown" before it.

**Result.** A call never takes effect after a change that is sent after its 504. The price is that an unknown outcome is told only at the deadline, after 8 s.

## The problem

Cut a site. Through another site, rebuild one of its servers, and get 504 after 8 s. Change the server at
its home, and heal at once. The rebuild, which TCP had kept, then arrived and ran. The same went for a
stop, a rename, a limit and a new password. A home took any request that was under 15 s old by wall
clocks, and every hop restarted the request's timeout when it read it. So there were 7 s in which a
client had given up and its call had not.

The promise now is that a call never takes effect after a change that is sent after its 504.

## Why our own checks missed it

They did not miss it so much as permit it. The manual said that an unknown outcome "may land later", and
both checkers were written from the manual. The chaos checker's search left such a change open for
ever, its quota check allowed it 30 s, and the simulator asked only that it ran at most once. When a
chaos run did show [a lowered limit being undone](store-request-ids.md#a-request-that-was-39-s-late), we
shortened the window and wrote down the rest as a limit. We had argued that no server can date a request
that its client did not date. That is true of a client that stops waiting by itself. But a 504 is our
own answer, and we know when we give it.

Nor did the loads look for it. No client followed a 504 with a change at the home, and a cut ended at a
moment that had nothing to do with any call.

## The design

Three rules together give the promise:

1. The leader checks the deadline in the step that gives the transaction its place in the log.
2. A deadline is never later at one node than at the node before.
3. Nobody hears "unknown" before the deadline.

The first needs nothing at commit time. An entry that a leader placed before the deadline is ahead of
anything that was sent afterwards, in every log that holds both. So a deposed leader's entry is either
ordered first or lost. The third costs a little: a call whose every connection fell silent used to get
its 504 then, and now gets it at 8 s.

The second rule is the hard one. These were weighed on paper, and only the last was built.

| option | why, or why not |
|---|---|
| A shorter window by wall clocks | A wrong clock breaks it, and the old rule already turned clock jumps into 504s. |
| Ask the home for its time first | A second round trip. One call in seven crosses the WAN, mostly between pairs that have not spoken lately. |
| Learn each home leader's clock from its replies | The first call has nothing to go on, and an election loses what was learnt. |
| Cancel the call at its home before answering | The home is cut off, which is why we are answering 504. |
| Send the version that the caller last saw | Nova's API has none, and the entry site would have to read first. |
| Convert at each link | Every call travels over links that are open already, and a handshake gives a first bound for nothing. |

A handshake carries no reading of a clock, and we first thought that a new link would need a greeting,
and so a round trip. It does not. Each end counts from before its own part of the handshake, so an end
that has the link knows that the other's count is at least zero.

Rates were the other trap. chrony may slew each of two clocks by 8.3%, so a safe bound would lose 15% of
the time since the peer last spoke. A link may be idle for 300 s, and 46 s is far more than a deadline.
Pinging every link every 20 s would have bounded that, and still cost each hop half of its time. The
runtime's clock is now the hardware's own, which nothing slews. Allowing it 0.2% loses at most 0.72 s.

What remains is a clock that stands still, as in a paused virtual machine, or hardware that is off by
more than that. Only this promise then suffers. The stamps stay, since running at most once must not
rest on clocks.

The deadline lives in a context variable, not in arguments. A write that forgets to pass an argument
is silently wrong, and the password change, which writes from inside another node's handler, would have
been one.

## What catches it now

The simulator's tenants follow each 504 with a rename at the server's home. `simulation/checks/order.py`
judges those, and the store's writes in the seeds whose clocks run at one rate.

| planted bug | scenario | first seed that caught it, when it was added |
|---|---|---|
| `count_a_timeout_from_the_arrival`, which is the old behaviour | `fleet` | 22 |
| `drop_the_deadline_at_the_second_hop` | `store` | 78 |
| `say_unknown_before_the_deadline` | `store` | 29 |

The new check was itself wrong once in its first 6,000 store seeds. In 7705092 an operator accepted the
loss of the later change, and the surviving log held the abandoned one, which had been placed in time.
An accepted loss now makes the check forget what was acknowledged.

In the chaos checker, a change that takes effect ends the chance of every change that had its 504
before it was sent. The fault `strand_calls` holds calls in a frozen follower and in a cut until a newer
one is acknowledged. A slow test runs it on real processes twice: as shipped it is clean, and with the
first bug above loaded into the nodes the checker reports a history that cannot be linearized.

## A request that lay unread

In `fleet` seed 88100 a rename was refused after 13.4 s. Its node shared a slow core, and one turn of its loop kept the request unread for 5.4 s. The deadline of 8 s began only then.

At first the seed seemed not to replay, and we blamed a core that charges for each Python call. That was wrong, as the storm's core counts callbacks. The seed fails every time at `7b1162c7`
and `721c2f90`, and takes another course at the commits that we had tried.

| Option | Verdict |
|---|---|
| Let the check excuse a longer wait for the core | The client still waits, and a starved node still works for callers that have left. |
| Count from the loop's last look at its sockets | That is too early for a request that came at the end of a stall, which would be refused for nothing. |
| Ask the kernel when the connection last got data (`TCP_INFO`) | Chosen. It never overstates the wait by more than a tick. |

The kernel is asked once in 50 ms while requests are read on time, and for each read while they are not. The first half second is not counted, so an ordinary wait changes nothing.
With this change alone on `721c2f90`, the same rename is sent at the same moment, and is refused after 9.1 s. The check is unchanged. The simulated client now tells the gateway of the wait, as the kernel does.

At first one read that was on time stopped the asking for 50 ms. In a lab, a node was frozen for 9 s, and one client sent its last bytes just before the thaw. That was read first, so the ten
launches that had lain there all along were carried out. Now the asking goes on for half a second after any gap or late read, and a connection's first read always asks. The same ten get 503,
and the fresh one is served. The wait of a new TLS connection for its handshake is not counted, as its request has not been sent.

The first test of all this showed a second gap. The gateway's one timer cancels a stuck handler 9 s after it began, whatever the request had waited before. A request that has waited now gets a timer of its own.

## Mixed versions

The deadline is an extra field of a call's envelope, and the clock a new kind of frame. 0.3.0 ignores
both. A call that passes through such a node falls back on its timeout, counted from its arrival, so the
promise holds once every node is upgraded.
