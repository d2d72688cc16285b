# Absence at a cut site

*Who keeps the rows, and which pages are refused, is superseded by [kept rows in the store](kept-rows-in-the-store.md).*

**Decision.** A site keeps its projects' rows by waiting on an index, which answers when they change. Only rows that are
current can show that a name is free; otherwise a search that finds nothing gets 503.

**Result.** An idle site has all 95 of its projects current, for 0.9 kbit/s. Under the peak's changes it pays 1.7 kbit/s
and has none current, so a site that is cut then refuses such searches. Simulated, one run each.

## The problem

Ansible creates a server when its search by name finds none, and a cut site with no index node listed only its own servers. The remedy in 0.3.0
remembered the search and refused the create that followed. Checks from outside got past it with `?name=^web$`, and with a create at the next node.
It also refused a healthy create two minutes after the heal, and it let a GET change the answer to a POST.

Our own tests missed this because they replayed the one sequence that the guard was written for. The simulator excused any server at a site that
the page named, so an empty page that named every site was always right.

## Options

| option | verdict |
|---|---|
| 503 for every search that finds nothing at a cut site | It never guesses, but no script could create a server there. It remains the fallback. |
| Keep the pages that a node has served | It is free, but nothing says whether a server was launched between the page and the cut. A search that finds nothing would still be a guess. |
| Poll an index every few seconds | About 2 kbit/s for an idle site (estimated, not built), and a window of seconds. |
| Wait on an index, which answers when the rows change | Chosen. |

The rule that makes it safe is to separate two things. Hearing that a project's rows are outdated is cheap and immediate. Getting the new rows is
dear, so it is rationed. Outdated rows are still listed, but only current ones can show that a name is free.

## What it costs

`python -m experiments.listing.kept_cost --sites 40 --seed 32`, with and without `--off`. It is simulated, with three nodes a site and the stated
load's rates for each site, and one run of each. WAN bytes count both ways, with headers.

| | no rows kept | rows kept |
|---|---|---|
| An idle site's listing traffic | 5.4 kbit/s | 6.3 kbit/s |
| The same under the peak's changes, without pages | 18.6 kbit/s | 45.0 kbit/s |
| Cores at the four index nodes under those changes | 0.019 | 0.046 |
| Projects that a node keeps, and their compressed size | 0 | 95, in 535 kB |
| Of those, current when idle / at the peak | | 95 / 1 |

An idle site is sent no rows. What remains is a request every 4 minutes from each node, and the probes of a link that has a call waiting.

At the peak nearly every project changes more often than its turn comes, so a site that is cut then refuses searches that find nothing. Keeping
them all current would mean following each change, as an index does.

## Spending less on rows that do not stay current

Those 26 kbit/s bought one current project. A node's allowance now shrinks with the share of its projects that are current, down to a twenty-fifth, and an index
does not look at a node that has none until it may be sent rows. The same command with seed 52, simulated, one run of each:

| under the peak's changes | no rows kept | before | now |
|---|---|---|---|
| A site's listing traffic | 18.7 kbit/s | 44.2 kbit/s | 20.4 kbit/s |
| Cores at the index nodes | 0.020 | 0.056 | 0.024 |
| Projects kept / current | 0 | 95 / 1 | 95 / 0 |

An idle site has all 95 current, as before. The price is that a busy site's rows can be hours old, and take longer to become current when it falls quiet.
A lower fixed allowance would have slowed a quiet fleet too. One keeper for the whole site would save two thirds, but lose every row with that node.

## What went wrong on the way

- **The first version stopped asking while it had no allowance**, and then had to doubt every project. One busy tenant cost all the others their
  searches. Now the node goes on asking, and says when it can afford rows again.
- **The index looked at every project of every waiting node in each round**, which took 0.254 cores in the run above. It now looks only at the
  current ones until rows may be sent, and finds a site's projects from its latest changes.
- **A forwarded write was dated by kept rows that were newer than itself.** The simulator found it in the first 120 seeds. Kept rows have no revision
  to compare, so they are dated 10 s early, the longest that a call takes.
- **I first trusted an index that lacked only some sites**, so that a site which is in the map and not yet installed would not fail every empty search
  in the fleet. The simulator then restarted the index nodes while a site had no leader, and a search denied a server there. Now a missing site refuses,
  as do rows that came back from an index's disk. Only a site that has never enrolled a node is excused.

The simulator now has a client that seeks a server which every index had before the storm, and fails a seed if any endpoint says that there is none.
