# The directory travels on one beat a second, and its fallbacks share a budget

**Decision.** Each region dates its own log once a second, and that stamp travels with the changes over a grid of regions. No node asks a home how old its copy is.
Whatever a node asks because of silence takes permits from one budget.

**Result.** In 20 simulated regions, lists at every node no longer add a call between groups, where they multiplied the WAN's requests by 7.7.
Regions that answer 3 s late multiply them by 2.1, where it was 22.

## The problem

A fleet of 1,000 real sites used 73 cores with nothing to do, and a burst of new projects left a storm that did not end. There were two causes.

- **Ages.** After one list of flavors, a node asked for a minute where each home's log ended. It asked its region, and then every home that the region had not heard lately.
  Each question was a round of Raft, and a follower that got one renewed its lease by asking every region.
- **Silence.** A source that was half a second overdue started six fallbacks, each of which could ask every region or every keeper. So lateness made traffic, and traffic made lateness.

## The design

| Part | Rule |
|---|---|
| Grid (`beat.py`) | Above eight regions, each follows its row and its column: 30 sources in place of 249 among 250. Nearly every log comes two ways. |
| Stamp (`stamps.py`) | A leader confirms its lead and its lease, and notes where its log ends. A region passes on only stamps that its own copy has reached. |
| Held questions | A question is answered by a change at once, or else by the beat. Rows are answered first in each second, then columns, then sites. So only regions need a timer. |
| Digest | A site names its last question by a hash, and sends the cursors that have moved. It is told one age for all logs that it has, and the exceptions. A region reads and signs once for all sites that ask the same. |
| Late logs (`feed.py`) | A log is late if no source has a recent stamp for it. One kind of detour replaces the stand-in, the warning, the way around and the search for survivors. |
| A node that wakes | It asks three regions and its own leader's stamps, and at most three homes that those lack. It used to ask every region. |
| Permits (`permits.py`) | 24 at once, then one a second. Detours, keepers, confirmations, leases and reads for a leader all draw on them. A prompt answer gives its permit back while few homes are silent. Questions to trustees have first call on half of the rate. |
| One dead home | Above 200 sites, a site that hears nearly every home asks nobody. Its region is already searching. |
| A node that is short of CPU | It waits for its own group, and asks no witness. Each of its requests could start four more calls. |
| Fixed bounds | What any region can answer is asked of the three nearest and one other. A change that ends access calls at most 50 sites of other regions, and not the whole fleet. |

## Measured

Simulated, with 60 sites in 20 regions, and one seed. The index sends about 2,500 of each figure.

| WAN requests a second | 0.8.0 | The beat |
|---|---|---|
| Quiet | 2,988 | 3,122 |
| For a minute after one list at each node | 22,964 | 3,103 |
| Every region answers 3 s late, for 12 s | 65,699 | 6,565 |
| Dials in those 12 s | 13,788 | 7,207 |
| Dials while the fleet starts | 15,773 | 11,342 |
| A quiet region leader's wake-ups a second | 95 | 63 |

| Each part by itself, WAN requests a second | Quiet | Regions 3 s late | Dials then | A quiet region leader's wake-ups |
|---|---|---|---|---|
| Everything, on a later build | 3,083 | 6,518 | 6,384 | 62 |
| Without the budget | | 10,708 | 10,734 | |
| Without the grid | 3,326 | 6,649 | 6,784 | 85 |

So most of the gain is from stamps and fixed bounds. The grid matters only with many more regions.

While eight projects a second were made, the fleet sent 7,218 requests a second. At two or three a second, sites stated a median age of 1.9 s and at most 2.8 s, and 2.9 s with three regions dead.
A change was at most 1.4 s late, and none of 47,800 ages was too young.

With 250 simulated regions of one node and one site each, a quiet region's leader woke 87 times a second, and a site's leader got 174 bytes a second.
With 25 of them dead, the fleet's requests rose from 9,130 a second to 10,861. Sites stated ages of at most 2.7 s, and none of 382,500 was too young.

A fleet of 1,000 real sites, which also had fewer links, then used 34 cores when empty. Making 46 projects a second caused no storm, but took 45 cores at the sites and 100 MB a second.
That run took changes twice a beat.

On real processes, with OpenSSL 3.6, 24 sites and 12 regions shared three cores with other work. So these are rough, and each is one run but for the start.
The regions were stopped for 10 s while the fleet had two cores.

| | 0.8.0 | The beat |
|---|---|---|
| Cores just after lists at every node; 30 s later | 1.9; 1.5 | 1.1; 0.9 |
| Handshakes while the regions were stopped; in the next 10 s | 3,542; 1,411 | 2,128; 494 |
| Seconds until its cores were no longer full, in steps of 5 | 30 | 5 |
| Seconds to start | 45 | 57, and 119 beside more work |

**The start did not gain** on real processes, though it makes fewer calls in the simulator. In the slow run, 13,662 handshakes were begun before the fleet served. The dials had no budget yet.

With 50 regions and 100 projects a second, a site's three nodes spent 32 ms a second on changes, and 22 when they took them once a beat. So a site does that while over eight logs are changing.
Ready-made rows would take 8.5. Each figure includes the site's idle work.

**The cost.** A quiet site gets an answer every second, where it got one every two, and each stamp is a read of its region's Raft group.
So a quiet fleet of two sites sends six more messages a second ([the ceilings](counted-ceilings.md)).

## Options

| Option | Verdict |
|---|---|
| Only give the old fallbacks a budget | In a prototype with 100 sites, it cut the traffic of lists and of late regions five to six times. It keeps every poll between regions, and each region still asks every home. |
| Readers ask at fixed points of each second, and nothing is held | The prototype of the beat. A change took up to 1.9 s, and an ended token's 5 s rested on wall clocks. |
| **Sources hold questions until a change or the beat** | Chosen. Wrong clocks only make ages older, and `tests/directory/test_beat.py` keeps them within the bound with every region's clock set apart. |
| A tree of regions | Not built. It needs repair after each failure, and a grid needs none. |
| Send sites ready-made rows | Not built. A prototype applied changes four times more cheaply. Sites still keep two versions of a record, so this should follow [the gate](directory-at-the-trustees.md). |

## Wrong guesses

- The pause after a batch was at the reader at first. A reader then missed its step of the beat, ages under load reached 3.2 s, and healthy homes looked late. The source now does the pausing, and the beat ends it.
- Detours took a permit only to begin. When every region was late, each one still brought its own log, so a site ended up following them all. A late detour now pays for each question, and a group keeps at most four.

## What is left

- While a region is behind a backlog, its sites read the home too, in a fleet of up to 200 sites. That drained a backlog 1.7 times as fast, but loads the home.
- At 5,000 sites a region's node sends 2.4 times the bytes that it does at 300, and the target is 2. Ages in whole milliseconds would shorten its 30 answers a second.
- A stamp could ride on the next heartbeat of its region, which would save its four to eight messages.
- `beside_0_8.py` goes once no fleet can have a node of 0.8.0.
