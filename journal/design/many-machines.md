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

## What is left

- The stated load chooses its hottest site without regard to size, and shortens every life until that site has room. With `--large-sites`, it should choose among the large ones.
- Small sites still have three nodes.
- The script inflicts no fault. `verification/peak` does, and is still driven by hand. Its schedule could begin at the meeting's time.
