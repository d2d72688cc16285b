# A re-homing believed a move that never counted

**Found by** a model, running new seeds of the simulator's `homes` scenario. Seed 103 shows it.

**How it showed.** A region was lost just as it took slots in `skerry region balance`. `skerry region rehome` then failed every time with "has been given slots meanwhile".
Those slots stayed closed, so their projects took no change.

**Cause.** The heir had logged the move's end, and shown that to the operator's command, before any other group had a copy. The register kept the move.
It drops a move only when every region answers without it, and a lost region never answers. So the command took the slots for the lost region's, and their true home was never told to open them.

**Fix.** `survey` in `node/repair/homes.py` neither awaits nor believes a region that has been declared lost, as that region's heir has all of its log that ever counted.

**The same with three regions.** A model that tested this fix in the simulator lost a region, and then its heir just as that logged the re-homing. The operator re-homed only the heir, and every later try failed as above.
The first region was silent, and nobody alive knew that it was lost, so the register kept the move. Now a lost region's finished moves are dropped as soon as its own heir answers without them, whoever else is silent.
The first region then shows its slots again, and is re-homed as usual.

**Cost.** One more survey in such a re-homing.

**Tests.** `test_an_heir_is_rehomed_though_only_the_operator_saw_its_move_end` and the one after it, in `tests/operations/test_after_moves.py`, and that seed.
