# Pacing a project's bulky changes

Since 0.8.0 this holds for servers' metadata. [What a region stores](#what-a-region-stores) is paced by the record.

**Decision.** Each API process makes a project's large metadata and image records wait their turn, by the compressed bytes in which each differs
from the one before. Past 5 s of waiting it refuses them.

**Result.** A burst of 200 servers with 130 kB of random metadata stays within the listings' bound, and 150 images of 33 kB show everywhere within 5 s.
Both are simulated, with 1% loss, and both failed before.

## The problem

A site commits megabytes a second, and a far connection carries about 70 kB. [Setting a project apart](listing-bursts.md) kept others' rows
fresh, but its own fell behind without limit.

## Options

| option | verdict |
|---|---|
| Refuse past a fixed allowance of plain bytes | A batch of alike servers is large but costs the links nothing, and a tool that meets 429 often gives up. |
| Refuse by the project's unsent bytes | Not built. A site sees only the first hop, and the backlog builds up between regions. |
| **Wait, by new compressed bytes** | Chosen. A client that awaits each answer is only slowed, and alike servers are not. |

A plain launch pays one comparison of its body's length. The rates, 150 kB/s of metadata and 20 kB/s of images, are the first that we tried.

## What remains

Each process counts by itself, so a burst that is spread over many sites or workers can still pass the bound. A rebuild's and a launch's metadata count,
but a small edit of a server that is already large does not.

## What a region stores

Pacing by route left out server sets, credentials, key pairs and networks, and [each could stop a region](../bugs/large-records-failed-others-changes.md).
We had also guessed wrong that alike images cost the links nothing: the directory's feed is not compressed.

Now the directory's editor waits before it sends a large record, and the record's home refuses a project that is over 5 s behind. Both count plain
bytes, at 40 kB a second. The home alone would not do, as refused requests would already have filled the link to it. The editor alone would not do, as a
project can use many endpoints.

A plan's edit is small when it is sent, so only the home knows its price. Refusing it with a time to come back would let ten waiters race, and
starve some. So the home takes it, and the endpoint delays the reply.
