# One broken link, or a deaf leader, refused calls

**Found by** a model, testing real processes under one-way and single-link partitions.

**How it showed.** A follower that lost only its link to the leader, in either direction, answered 503 "cannot reach a working majority" for as long as that lasted, though it reached the others.
A region's leader that could send but not hear cost keyed and affinity launches a 503, and a site's had its site named in reads of use.

**Cause.** Pre-votes rightly keep such a follower from deposing the leader, and nothing else brought the two together. A deaf leader's heartbeats kept its followers from
electing another until it stepped down, after 2.5 s, or 4.2 s in a region. Only then did their timers begin.

**Fix.** While a voter is silent, the leader asks the others with each heartbeat whom they reach. It hands over to one that reaches all that it does and more,
so on links that stay as they are nobody hands back. A leader that has heard no quorum for five heartbeats sends only probes. They hold off no election, and
it goes on as before once a quorum has echoed.

The first version also handed over at the end of some faults that broke no single link: three times in two chaos runs. Links come back some seconds apart, so a voter that nobody reached
for a while now gets as long again, up to 5 s, to reach the leader.

**Not taken.** Passing the follower's calls to its neighbours would leave its copy behind, so tokens and listings would still fail there.

**Cost.** A broken link costs one hand-over, and the follower's calls wait for it. While a voter is down, each follower gets and sends a few more small messages with each heartbeat.
A node of 0.5.0 echoes, but ignores the question, so it is not chosen. Where no hand-over helps, it takes [a detour](several-broken-links-refused-calls.md).
A deaf leader still takes about a second longer to replace than a frozen one.

**Test.** `tests/store/test_broken_links.py`.
