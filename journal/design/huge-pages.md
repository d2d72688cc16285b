# A busy process keeps its heap on huge pages

**Decision.** Python's arenas are laid side by side (`arenas.c`), and a node, agent or worker that uses over 2% of a core moves its heap onto huge pages.
This replaces three separate rules: for an index node, for a node with workers, and for a worker.

**Result.** A site's three nodes use 5% less CPU at the stated load. In a lab each then takes about 16 MB more, as it no longer shares its code with the others.

## The problem

At the stated load a site's nodes spend about 140 ns on a bytecode, several times what a warm loop does. `perf` shows 58% in the interpreter and 21% in the kernel, and no function of ours has 5%.
A node sleeps between nearly all of its messages, and wakes with cold caches. It also wakes with no address translated, and its objects lie on thousands of small pages.

[Earlier trials](cold-paths.md) gained as much, but needed a preloaded library, and we expected nothing for a node with a machine of its own. But a node's machine is seldom its own: it runs guests, or is one.

## Measured

Labs of three sites ran side by side on three cores of a busy Intel machine, under `skerry bench` with one seed. Each cell has three spans of 10 s, in ms of CPU a second for a site's nodes.

| First run | CPU | A node's PSS, MB |
|---|---|---|
| Before | 146, 154, 143 | 41 |
| Huge pages where the arenas happen to lie together | 140, 143, 138 | 50 |
| Arenas side by side, by a preloaded library, and `malloc`'s own setting for huge pages | 132, 135, 134 | 58 |

| Second run | CPU | A node's PSS, MB |
|---|---|---|
| Before | 153, 145, 156 | 41 |
| **As built** | 148, 138, 146 | 57 |
| The same on Debian's build of Python 3.11, which is optimised by profile | 138, 121, 132 | 56 |

Two labs of one build differ by a few percent, so the two runs do not show that the library is better. The build of Python matters more than this change.

## Limits

- A quiet process stays as it is, so a lab of thousands of idle hubs takes no more memory. No process moves while under a quarter of its machine's memory is available.
- It needs Linux 6.1. On an older kernel the request fails, and nothing changes.
- The interpreter's own machine code stays on small pages. Moving it would hide it from profilers.

## Against the commit before

Thirty sites ran `skerry bench` on an AMD EPYC machine of 32 cores, three runs each in turn. Site nodes took 4.98, 5.17 and 5.09 cores before, and 4.74, 4.85 and 5.19 after.
In the run with 5.19 the load itself also took 8% more.
