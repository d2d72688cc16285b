# A withdrawal of token keys that failed says that it is in the register

**Open.** A model found it on real processes, while testing [rotation beside a dead region](dead-regions-repair-stopped-a-rotation.md). 0.7.0 has it too.

With one of two regions down, `skerry rotate token-keys --withdraw-old` for the whole fleet exited with 1. It said "The change is in the register", and to run `skerry fleet publish`.
That succeeded once the region was back, and the doctor found no problem. Every site still accepted an old token, though its signer's record had a healthy home.

**Cause.** `rotate` in `node/repair/token_keys.py` publishes twice. The first time only announces the new keys, and its failure for any named group ends the command with the general advice of `Crew.publish`.
No node has switched by then, and no withdrawal is in the register.

**What could mend it.** Nothing was tried. The rotation could go on for the groups that were published, name the others, and ask to be run again.

**Until then,** repeat the rotation until it exits with 0. While a region is down, name only groups whose records have a healthy home.

**Test.** `test_a_withdrawal_that_is_said_to_be_in_the_register_holds_once_published`, in `tests/operations/test_unfinished_work.py`, is expected to fail.
