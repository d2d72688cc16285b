# One query engine

*Ports, members and use are now looked up at the index, as [one merge](listing-merge.md) tells.*

**Decision.** Lists of servers, ports and group members are mapper queries. A home and the fleet share their words and
conditions, but not one planner.

**Result.** Sorting by several keys and `explain` are new. A page's bytecodes changed by -12 to +5%. The code grew,
where we expected it to shrink.

## The problem

The product's main relational query, the list of servers, went around the mapper. The listing package had its own filters, order, markers and merge.
Ports had a second loop that merged several listings and read on past rows that did not match, and a group's members had a third.
Sorting by two keys got 400, and nothing could show what a list would cost.

## Options

| Option | Outcome |
|---|---|
| Send a general list of conditions to the index | Not built. An endpoint and an index of different releases could not talk, so sites would lose their listings for the length of an upgrade. |
| Keep the old request, and translate to it and back | Not built. Every filter would be written three times. |
| Name the request's fields as `where` does, with their old names on the wire | Chosen. `status__in` travels as `statuses`. One class says what the index answers, checks its types, and compiles to the mapper's tests. |
| Read the index through the store's `View`, with the planner of a home | Not built. That decodes every row, and a page of 100 now costs 0.08 ms because it decodes none. |
| Test a port's filters at the index | Not built. An older index would ignore the new field without a word. They run in `keep`, at the endpoint. |
| Sum a project's use from the index | Not built. The quota records give it exactly, and a limit is checked against it. Its answers gained the age headers. |

A home and the fleet therefore share their words and conditions, but not one planner. The listing package keeps the shelves, and the tests on bytes that skip rows.

## Several keys

A position is its keys end to end and then the id. A key that runs against the first has its bytes inverted, so one shelf read in one
direction serves any mix. With one key the bytes are as before, so markers survive an upgrade. An index of 0.3.0 refuses a sort that it does not know.
The directions follow Nova's `process_sort_params`, and `tests/mapper/test_fleet_queries.py` compares 25 random orders with SQLite's.

## What it cost

The product's bytecodes for one page, endpoint and index together, in a simulated fleet of three sites and 200 servers. Timing could not tell the two apart:
the same code took 457 to 714 µs for the first row on a shared machine.

| Page of 100 | Before | At first | Now |
|---|---|---|---|
| The fleet, quiet | 8,462 | 8,891 | 8,892 |
| The fleet, busy | 8,008 | 7,011 | 7,012 |
| One site, busy | 5,616 | 6,321 | 5,640 |
| By name and status | 65,844 | 67,798 | 66,583 |
| Sorted by name | 75,022 | 80,770 | 76,499 |
| Ports | 56,912 | 62,836 | 52,964 |
| A group's 8 members | 10,563 | 10,598 | 10,617 |

The first version wrapped each test in two Python calls and split the sort's text for each row. The busy page gained by no longer
looking for its own site's rows in an answer that has none. `experiments/listing/page_cost.py` gave the same times before and after, within 4% or better, for each kind of page once warm.

## What was guessed wrong

The code was expected to shrink. The listing package lost 280 lines and the API 43, but the mapper gained 457. Most of what looked like a second engine
was the index's storage and the dating of its answers, which any engine needs. Several keys and `explain` are new.
