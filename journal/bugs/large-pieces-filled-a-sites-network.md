# A site on a thin network never finished copying a log

**Found by** a model, testing [the larger pieces of a log's copy](slow-copy-after-a-reboot.md). No release had it.

**How it showed.** A site's network carried 3 Mbit/s. One node was dead, and another came back from a reboot about a megabyte behind. On real processes the site took no write in 70 s, where 0.7.0 was back in 24 s.
In the simulator, a copy of 6.6 MB never ended at 10 Mbit/s or less.

**Cause.** A fetch is repeated every heartbeat, and each repeat was answered with 512 KiB. The answers queued up, until one took longer than two elections. The recovery then began its copy again.
`test_repeated_fetches_cannot_fill_a_slow_link` had held sites to 32 KiB, and had been moved to a region with that change.

**Fix.** The asker names the size. It begins with 32 KiB, doubles that up to 512 KiB while pieces come within a heartbeat, and starts small again after one that does not. A repeat always asks for 32 KiB.

| Simulated link, Mbit/s | Always 32 KiB | Always 128 KiB | Always 512 KiB | The fix |
|---|---|---|---|---|
| 20 | 4.0 s | 4.4 s | 12.0 s | 3.8 s |
| 10 | 7.2 s | 10.2 s | over 150 s | 7.0 s |
| 5 | 14.7 s | 62.1 s | over 150 s | 14.5 s |
| 2 | 57.2 s | over 150 s | over 150 s | 57.2 s |

The real site was back in 26 s.

**Cost.** `Fetch` gains a field. A node of an older release ignores it, and sends 32 KiB. So pieces stay small there, and wherever a round trip takes longer than a heartbeat.

**Tests.** `test_a_sites_thin_network_is_not_filled_with_repeats_of_a_copy` in `tests/store/test_recovery.py`. The older test is on a site again.
