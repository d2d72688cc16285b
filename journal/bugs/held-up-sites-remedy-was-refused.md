# The doctor advised a vouch that a held-up site refuses

**Found by** a model, reading [the change to vouches](one-witness-could-spoil-a-resumption.md). No release had it.

**Cause.** Such a site now needs `--without-witnesses`, but the doctor and the example alert still gave the plain command.

**Fix.** Both name the option.

**Test.** `tests/monitoring/test_remedies.py`.
