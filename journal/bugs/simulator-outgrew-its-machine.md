# The simulator outgrew its machine, and then hung

**Found by** campaigns in which the kernel killed workers, and by a model that timed CI.

**How it showed.** `fleet` seed 400, which CI runs, took 14.2 GB and 67 s. When the kernel killed a worker,
`python -m simulation` waited for ever. A pytest worker that had run such seeds kept 8.6 GB, and if it was then dealt a case of
`tests/waits`, which forks for every trial, that case took over nine minutes.

**Causes.**

- A storm that may roll a disk back copied every disk at every fault, and kept all the copies, though it only ever drew from the
  last six. With records of the largest size, one round of copies is hundreds of megabytes.
- `multiprocessing.Pool` replaces a dead worker, and never reports the task that it held. `verification/escrow` used it too.
- All slow tests shared one set of processes.

**Fix.** A storm keeps six copies. Seed 400 now takes 3.4 GB and 27 s, with the same digest. Each seed runs in a process of its own
(`simulation/forks.py`), which may have 8 GB, and one that dies is a failed seed that names the signal. `make test-waits` runs
`tests/waits` apart.

**Tried.** Workers run with the garbage collector off, which was the first suspect. With it on, the seed still took 14 GB.

**Cost.** A fork for each seed: 100 `store` seeds took 14 s where they took 12.

**Tests.** `tests/simulation/test_forks.py`.
