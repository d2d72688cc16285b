# Keys belong to a site

**Decision.** An idempotency key belongs to a project and a site, and the launch transaction alone decides it. It lasts while one of
its servers exists, and ten minutes more.

**Result.** On 24 simulated sites in four regions, a keyed launch at its own site fell from
a median of 128 ms to 1.7, the same as one without a key. Eight procedures became one.

## The problem

Version 0.4.0 promised that a key which was reused with another body got 409 through any site. A site cannot know that
by itself, so each keyed launch first wrote a note at its project's region, and another at its entry site. To launch in a
cut it skipped a silent region and kept a reminder, and to outlast a cut it forgot keys only after a roll call of the fleet.

None of our loads sent keys, though the manual advises them. One that did had a median of 160 to 180 ms at 100 sites,
against 5. The promise did not hold either. A site with steady keyed launches always had a reminder waiting, so it never
asked the region again. A launch that a cut stopped left its note behind, and got a false 409 elsewhere. One dead site stopped
all forgetting.

| option | why not |
|---|---|
| Write the note while the launch runs | The 202 may leave before the reuse is noticed, so it promises nothing. |
| Hash each key to a home region | It is the same round trip to another place. |
| Keys belong to a site | Chosen. A repeat names the same site, so it is still safe. Only a client's own mistake goes unnoticed. |

## How long a key lasts

The roll call existed so that a client which repeats through a cut never gets a twin. Tying the key to its servers gives
that with no message: while the server exists, so does the key. We had turned this down because a repeat after a delete would
make a second server, but the ten minutes after the deletion answer that.

| option | cost |
|---|---|
| Store the key in the server, and renew it at the deletion | A key in every listed row, and a read and a write for each deletion. |
| Queue keys by their time of expiry | Two more writes for each keyed life. |
| Sweep the keys | Chosen. Nothing on the launch's path, and one decoding of each key every 210 s. |

The leader remembers, by revision, when it first saw a key with no server. A repeat writes the key again, which changes the revision.
So a key goes 10.5 to 14 minutes after its last server, and later if the leader changes. A sweep takes 300 rows every 30 ms, as a site with 1,000 keyed
launches a second holds about 750,000.

## Routes

A launch that names no site may land elsewhere, and its entry site then keeps a route. If the route went before the key, a
repeat would launch at the entry site. So the entry site asks that one home in the background, and drops the route only when the
home has no such launch and no repeat has used the route for a key's life.

A route now also bars attempt 0 by itself. That lets the entry site's own record of the key expire freely, and keeps a repeat on
its route if the tenant uses the same key for a launch that names the entry site. Members of affinity groups had a
field of their own for the same purpose, and now use the route.

## Other calls

A server group or an image that was created with the header made a twin when it was repeated. To decide their keys, a
region would need records and sweeps of its own, for calls that are rare and that a listing can check. So every other `POST` refuses the header.
