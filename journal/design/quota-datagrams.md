# An urgent note goes ahead as a sealed datagram

**Decision.** A note that a launch waits for is sent as two UDP datagrams, and then at once by TCP as before. The datagrams are sealed with a secret that any two nodes
derive from their certificates' keys, which the fleet map now has (`net/datagrams.py`).

**Result.** In the event model at 1,000 sites, the family's mean p99 fell from 141 ms to 114 with this change alone. That is one seed, 811, on a quarter of each load.
At 300 sites it fell from 88 to 87, which is within the noise.

## The problem

A site is joined to about 330 others at most, since a TLS link takes 10 ms of CPU to open and must be kept. In a fleet of 1,000, half of the urgent notes
therefore passed a member of the receiver's region, once on the way out and once on the way back.

The event model hid that, as it joined every pair. It now takes each way from the real `Mesh`, and counts a note's hops inside its sites, a mint's wait for its trustees,
and the leader's time for a launch. With `--free` it printed the old model's figures to the last digit. The times that it uses were measured on a few real sites:
1.9 ms of hops for a post, 0.5 for a datagram from leader to leader, and 0.3 to 0.7 of the leader for a launch in a burst. It takes 1.0 for a datagram, which is an estimate
that allows for a follower passing it on.

## On real processes

Two labs of four sites ran side by side on a busy machine, once, with the mesh patched to join no sites of different regions. Projects with a limit of one launched at two far sites in turn.
Of 32 waits for rights in each, the shortest was 171 ms without datagrams and 152 with them, and the lower quartile 174 and 155. The medians, 312 and 254, also depend on where each project's ledger fell.

In a hot loop with no socket, sealing 200 bytes took 3.3 µs, opening them 3.5, refusing a forgery 2.9, and deriving a pair's secrets 49.

## Which key

Only the last option was built.

| Option | Why not |
|---|---|
| QUIC or DTLS | Each pair needs a handshake, and in a thin fleet most pairs seldom talk. |
| The nodes' token keys, which the map already has | It was my first plan, as it needs no new field. But `skerry rotate certificates` would no longer shut out a thief of an old disk, who could go on forging payments. |
| A certificate in each datagram | The receiver's half of the secret must still come from the map, and whoever has that half can forge any sender. |
| **The certificate's own key, with its generation, in the map** | |

[Revocation](revocation.md) turned down keys in the map, because a cut site would refuse the very nodes that bring it the new one. That does not apply here: a stale key
costs only the datagram. For the same reason the upgrade needs no code in the nodes. A node of 0.6.0 has no key in the map, so nobody sends it anything.

There is no forward secrecy. Somebody who records datagrams and later steals a key learns project ids and amounts of quota. The sender's name travels in the clear.

## Copies

Notes carry totals, so a repeated one makes no right, but a repeated ask moves rights again. A counter for each pair would need a handshake after each restart. So a nonce
begins with the sender's wall clock, and a receiver takes it only within 10 s, only once, and only if it is later than the receiver's own start. A node with a wrong clock
falls back on TCP. A copy can pass once more if the receiver's clock is set back, or if it restarts in less time than the sender's clock is ahead.

## When the post leaves

The prototype sent it 20 ms after the datagrams. A site whose UDP is blocked would then wait 40 ms longer for each miss than it did, so the post leaves at once.
The price is that datagrams save no CPU, and the relays still carry every note. A receipt by datagram could make the post unnecessary. That was not built.

## Floods

Anybody can send to the port. A datagram with an unknown name costs a look-up, and one with a member's name costs a failed decryption. Secrets are derived once for each member.
Past 1,000 useless datagrams a second the socket rests, so a flood takes the datagrams away and nothing else.
