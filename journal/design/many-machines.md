# A run on many machines that nobody attends

**Decision.** `benchmarks/many_machines` makes a lab as one file beforehand, and every machine then runs one command. The machines meet at each stage through one port of the first.

**Result.** Its first run on separate machines had 300 sites on 44 of them, and the load on six. The fleet served after 22 s and was full after 281 s. The timed load then ran with no wrong answer.

## The problem

Earlier runs were driven by hand, and idle machines cost as much as busy ones. One run's scripts were lost, and another's start came 34 s late ([the record](peak-after-the-index-fixes.md)).
`skerry bench --start-at` needs a time that is after every part's fill. At 1,000 sites three parts of a load filled in 113 to 127 s and the fourth in 186, so a guess either wastes minutes or loses the run.
Making projects from 2,048 clients at once collapsed that fleet, while 48 a second worked.

## The options

| Question | Option | Verdict |
|---|---|---|
| When does the load begin? | A time that is given beforehand | See above. It stays in the bench. |
| | A record in the fleet, which each part writes and polls | The fleet's machines need the time too, and an overloaded fleet would then also fail to report its failure. |
| | One connection from each machine to the first, with a round of notes at each stage | Chosen. A machine that fails closes its connection, so the others end and name it. Nothing that is sent is run. |
| Who makes the lab? | The first machine, which then serves it | All the others would idle meanwhile. |
| | Anybody, beforehand | Chosen. It is made in memory, where syncs are free, and one file serves many runs. |
| What does a machine record? | Each process every 5 s | We estimate 6 MB a machine at 5,000 sites. |
| | Each role every 10 s, and each process once for the timed span | Chosen. It was 8 kB for a short run. |

A host steals only from a busy machine, so a reading at rest says nothing. `check` keeps the cores busy for 3 s, and the run reports the share that was stolen during its set-up.

## Making 5,000 sites

The first try took 159 s before it had enrolled 200 processes, and later ran out of descriptors. Each new machine scanned the whole register, and each founded replica left its files open.
With both mended, making and packing 21,254 processes took 228 s on one core, part of the time shared, and the file has 18 MB. Enrolment is still serial. That lab has not been started.

## Sites of mixed sizes

The load had chosen its hottest site without regard to size, and then shortened every life until that site had room. Now a small site's launches follow its cores, and only the large ones differ in heat.
Bursts go to large sites, and a small site's long-lived VMs may pass their mean by only 5% of its cores, since one full site would end the fill. A fleet of equal sites, up to 500, draws the same load as before.

We replayed 200 s of the load for 5,000 sites, with a giant, against each site's cores. Eight launches of 401,464 found no room. That ignores resizes, and room that is split among hosts.
Choosing each tenant's sites had sorted all of them, which would have been 250 million draws. The whole load of 1.04 million VMs and 50,000 tenants now takes 18 s to draw.

## Placing the sites

In both runs of 300 sites, the hottest shared a machine with six others and made most of the tail. `make` now draws each site's share of the load from the seed, and deals the heaviest first to the lightest machine.
A site that would be over a quarter of a machine's load is split, which is 18 of 300 and two of 5,000. We did not split them all, as a commit would then cross between machines. The gain has not been measured.

The weights are rough. Site nodes took about 0.03 cores for each launch a second, with its reads, and 0.01 each when idle. A region's nodes, with the index, took about 0.15 each.

## One machine's share of 5,000 sites

We started one of 176 machines alone, with sites of three nodes, in a namespace where no other machine could be reached.

| | Measured |
|---|---|
| Seconds to make the file; to unpack it; to start 124 processes on four cores | 157; 17; 11 |
| MB, with shared pages divided: a site's node; an agent; an index node | 43; 32; 217 |
| A relay's descriptors, of 20,000 | 8,160 |
| Seconds to cut 500 sites | 0.3 |

The last run of 1,000 sites grew by about 105 MB a node. With 50,000 projects we expect 220 MB in all, so 128 machines of 32 GiB hold a fleet with hubs.

## What one run shows

- **Projects and VMs are made at once,** with `--fill-meanwhile`. At 100 projects a second that should save five minutes of about thirty.
- **Faults follow the timed span,** while the load goes on. Inside it, the cut sites' launches would have been the whole of the slowest 1%.
- **Profiles are sampled from outside,** by py-spy, without stopping the process. So the product needs no profiler. The price is that a thread which falls idle in mid-sample is charged to the event loop.
- **Probes record each machine's stalls,** of a core, the disk or the network, at a priority above the fleet's. The report sets them beside each slow launch.
- **A last check that cannot finish** now fails the run and keeps its figures. It used to lose them.

## What is left

- A process of the load that runs late opens more connections, whose handshakes make it later. It now connects ahead to small sites too, which has run only on a tiny lab. Nothing yet bounds its handshakes.
- This has run on separate machines with 1,000 sites, but no whole fleet of 5,000 sites has been started.
- The giant's and the family's hot sites are not placed.
- A lost region loses its nodes, and its sites stay up. The faults are judged only by the bench's checks, which are fewer than those of `verification/peak`.
