# A node could sign a token that was too long to read

**Found by** a model, which measured a trust's token after 17 exchanges at 932 characters.

**How it showed.** In a unit test, such a token from a node with a long name was refused as malformed.

**Cause.** The parser took 1,024 characters, and a signer's name alone may have 255.

**Fix.** It takes 1,536, at no cost.

**Test.** `test_the_longest_token_that_a_node_signs_can_be_read` in `tests/directory/test_claims.py`.
