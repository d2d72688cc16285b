# A restore gave half of all projects back to a retired region

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** One of two regions was retired. The other was then restored from an earlier backup, with `--give-up-sites`. The restore never ended, and changes in 512 slots got 503 for good.
No command mended that, and the doctor found nothing.

**Cause.** A retirement comes back from the operator's register, but a move only from the directory's copies. Every command, and the doctor, skipped retired regions.

**Fix.** A restore is refused if its backup lacks a move to that region, and every group whose word counts is given up. The copies can also be lost with nothing given up, when the sites are restored too.
So a restore ends by re-homing any slots whose home is retired. `skerry region rehome` does that too, `balance` refuses until then, and the doctor reports it.
The retired region's deposits are then only [salvaged](../design/salvage.md), as they lack what its heir gave out.

**Not chosen.** Only re-homing would replace the heir's own, current networks with the retired region's old ones. Telling the region its moves would need all the steps of a move again, since the records must enter its log.

**Cost.** `--give-up-sites` needs a backup from after the region's last move.

**Tests.** The last two in `tests/operations/test_restores_across_moves.py`.
