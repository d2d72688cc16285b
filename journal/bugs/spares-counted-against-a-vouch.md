# Spares counted against a vouch

**Found by** a model, reading what else counts a group's members. The simulator shows it.

**How it showed.** A site had two running spares. With one voter dead and another's disk empty, `skerry group vouch --accept-loss` was refused, and told the operator to start nodes that were running.

**Cause.** The command refuses if most of the map's members are not heard, as lost writes may have made those a majority. It counted only voters as heard.

**Fix.** A spare that answers counts too. A silent one still does not, as it may have been given a vote.

**Cost.** None.

**Test.** `test_spares_that_answer_do_not_count_against_a_vouch` in `tests/operations/test_voters.py`.
