# A site takes writes only while a host or a region accepts it

**Decision.** Each site node holds a lease of 15 s, renewed every 4 s by asking its leader when an agent last called, or else by any region's answer
(`directory/acceptance.py`). Without it the API answers 503 to everything but GET and HEAD.

**Result.** Replaced machines that return, or that never stopped, acknowledge nothing once the lease is over. A launch pays one comparison.

## The problem

[Replaced nodes](../bugs/replaced-nodes-return-and-serve.md) that reached no current member took that for a cut, and acknowledged writes that nobody else ever saw.
That entry called it impossible to tell. Its proof forgot the hosts: a cut site has them, and replaced machines do not, as agents refuse revoked nodes.

## Options

| Option | Why not |
|---|---|
| Check once, after a start or a break | Machines that are parted from everything keep running with no break, and are the ones most likely to be replaced. |
| Make it part of the directory's being level | It is the smallest change, but reads then stop too, and they lose nothing. |
| Check in the leader's transactions | Logins never reach the leader, and each new kind of write would have to remember the check. |
| Ask when a write arrives | It adds a round trip to a quiet site's launch. |

## Cost

A cut site whose agents are all down only reads, and logs nobody in. It could not have carried out a step anyway. Each follower makes one call on its LAN every 4 s.

## What cannot be fixed

An old host that returns with the old nodes is a cut site, in everything that those machines can see. And a site that is replaced within 15 s of being parted can overlap its successor for the rest of that time.
