# Rendering a server

**Decision.** A server is rendered as one `msgspec` struct for every microversion, with shared parts encoded once.

**Result.** A row takes 6.2 to 7.4 µs, against 44 with dicts and `json`. A text template only tied.

## The problem

At the peak the fleet answers 18,000 status calls and 2,000 listings of 100 rows a second: up to
218,000 servers turned into Nova's JSON each second. A row is about 1,270 bytes in 32 members. Each
microsecond a row costs 0.22 of a core, out of 24 for the whole fleet.

## What was tried

`experiments/rendering/compare.py` renders one page of 100 servers in each way, checks that the JSON
is the same, and takes the median of 2,000 rounds. These are the ranges over three runs, with warm
caches, on a shared AMD EPYC machine.

| way | µs a row | cores at the peak, calculated |
|---|---|---|
| dicts, `strftime`, `hostId` hashed for each row, `json` | 43.7-45.6 | 9.7 |
| the same dicts, `msgspec` | 23.2-24.9 | 5.2 |
| one f-string a row, with times from look-up tables | 7.0-7.5 | 1.6 |
| **`msgspec` structs, shared parts encoded once** | **6.2-7.4** | **1.4** |
| the same at microversion 2.1 | 4.6-5.4 | 1.0 |

The structs and the sharing of parts were not measured apart. I expected the f-string to win by half, and was ready to pay for it with hand-made escaping and a
template for each microversion. It only ties, even with one microversion and no branch for metadata
or tags. Encoding a page of structs takes 1.0 µs a row; the rest is Python reading fields and making
objects, and a template has to read the same fields.

Times were the largest single part: `datetime.fromtimestamp` takes 0.46 µs, and a row has three.
Adding a `timedelta` to the epoch (0.62 µs) and `msgspec.convert` (0.70 µs) were slower. Tables of
every day and second took 0.29 µs, but 86,400 strings in each of 900 processes are not worth 0.1 of a
core. A server that has not changed since it booted reuses one `datetime` for two fields.

## The choice

One struct serves every microversion: a member that a version lacks stays `UNSET` and is not encoded.
The encoder does all escaping, so a name cannot break the JSON.

The experiment flatters the `hostId` cache, which always hits there; a node that serves many large
tenants will hash more often. A node sees about two listings a second, spread over thousands of
tenants, so it keeps no rendered rows. An index node does ([listing-cost.md](listing-cost.md)).

A status call renders one server with cold caches: 33 µs in a lab, where a loop takes 2. With the
caches flushed on purpose, the cost is spread evenly. The hash of `hostId` and the times take about 7 µs
each, and neither Python's own SHA-224 nor times made by hand took less.
