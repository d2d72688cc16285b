# A live migration lost an emulated guest's writes to memory

**Decision.** Under emulation with QEMU before 9.0, the guest is stopped before its memory is sent. With KVM nothing changes.

**How it showed.** In two runs of `benchmarks/live_migration.py`, a guest was `SHUTOFF` after its 2nd and its 28th move. The second's console had a corrupt list and a kernel panic. No test had moved one guest more than five times.

**Cause.** QEMU's emulator does not see further writes to a page that it has cached as dirty, after a pass of the migration has marked the page clean. Its fix, "physmem: Fix migration dirty bitmap coherency with TCG memory access", is in 9.0, and not in Debian 12's 7.2.22.

`benchmarks/emulated_migration.py` shows it with no Skerry. A boot sector counts in 16 pages, and both ends' memories are compared, three times each:

| Guest | Pages that differ |
|---|---|
| 128 MB, running | 16, 16, 16 |
| 8 KB more, which takes QEMU's slower path | 0, 0, 0 |
| 128 MB, stopped first | 0, 0, 0 |

**A wrong turn.** The first two forms of that script found nothing. Their migrations ended in one pass, and the fault needs two.

**Not taken.** An odd size of memory would keep the pause short. But libvirt rounds sizes to 1 MB, and guests that already run would not be covered.

**Since.** One guest made 80 moves, and two others 44, with no panic.

**The cost.** A guest of 128 MB is paused for about 0.65 s in place of 0.16.
