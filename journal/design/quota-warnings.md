# A site fetches rights on the calls that come before a launch

**Decision.** A member's login, look-up of one image or flavor, or new port makes that site fetch what nine in ten of the project's launches have needed. The centre puts that amount on
[the map](quota-map.md). Each sign that proves false is ignored for eight times longer (`quota/warnings.py`).

**Result.** In the event model, one warning 20 ms before each burst or lone launch gains 5 ms, for 45% more notes. These are the mean of `mixed`, `drift` and `large` at 300 sites, in one run on the unseen seed 921.

| | p99, ms | Launches that wait, % | Notes a launch |
|---|---|---|---|
| No warnings | 76 | 8.6 | 2.8 |
| 20 ms of warning (`--warn-ms 20`) | 71 | 8.3 | 4.1 |
| 100 ms | 66 | 4.1 | 3.4 |
| Only false ones, from two dashboards for each project in their first three minutes (`--poll-s 5`) | 78 | 8.5 | 3.4 |

A bound that knew each launch's size had promised 23 ms from a warning of 20, and nearly no wait from one of 100. My guess is that the slowest launches need more than the usual draw.

## The problem

No placement avoids a miss for the slowest 1% of launches, but a client that warns lets the round trip begin sooner. The `openstack` command and its SDK log in 65 to 125 ms before
a launch, look up the image 14 to 23 ms before, and the flavor 4 to 8. A distant client adds its round trip to each call.

## Options

These are the mean of `mixed`, `drift` and `large` at 300 sites on seed 811, with 20 ms of warning and a map 10 s old.

| Variant | p99, ms | Notes a launch |
|---|---|---|
| No warnings | 74 | 3.5 |
| Fetch the 90th percentile of the draws. The launch then asks other holders. | 67 | 5.2 |
| That, with the largest draw | 65 | 8.7 |
| The 90th percentile. The launch counts on the fetch, and asks only for the rest. | 69 | 4.2 |
| **The 90th percentile. The launch asks as if there had been no fetch.** | 65 | 5.1 |

A first try, before the map, gained 2 ms for 60% more notes on `mixed`, `tight` and `drift`. It guessed twice the site's last launch, and asked only hubs and hinted holders.
A site that is new to a project has no last launch, and those are the sites that miss.

A fetch is never passed on to the centre, so a false warning cannot start a census. A site with no server takes at most 40% of what its map shows to be idle.

## The payer bounds a fetch too

That bound was at first the only one, and it did not hold, as a map is coarse or old and many sites may ask at once. In a lab of nine sites, one look-up at a site
with no server took 3 of a project's 4 spare rights. Look-ups at eight left its only site with none of 40. The centre brought them back in about a second, unless a cut came first.

So a site with servers now pays all such fetches together at most 40% of its spare, until 2 s pass without one.

| | The asker's bound alone | With the payer's |
|---|---|---|
| Launches of 8 that fit, after one look-up by an old map and a cut of that site (simulated) | 0 | over half |
| Rights of 22 that the site in use keeps, if it is cut after look-ups at nine others (simulated) | 5 | over half |
| p99 with 100 ms of warning, ms | 78 | 81 |
| Launches that wait, % | 6.4 | 7.6 |

The last two rows are the mean of `mixed` and `drift` in one run of `compare.py --seeds 933 --sites 300 --quarter --seconds 90 --warm-up 30 --warn-ms 100`. The other tables here were measured without this bound.

## False warnings

Every command of the stock client logs in, and `server show` reads an image. So each sign has its own doubt, and logins that prove false do not deafen a site to a new port. A launch
within 2 s of a sign ends its doubt, even if the site had ignored that sign. Otherwise a few reads would turn fetching off for hours.

In a simulated fleet, dashboards at ten sites cause at most 30 fetches in 90 s. With a fixed pause of 2 s they caused 255.
