# A transfer went on after its token's key was withdrawn

**Found by** a model, testing [the fix that ends transfers](transfers-outlast-ended-access.md) on real processes.

**How it showed.** After `skerry rotate token-keys --withdraw-old`, a token got 401. Six seconds later it finished an upload, which became active, and read the rest of a private image.

**Cause.** Each piece checked the token's user, role and revocations, but not its signer's keys.

**Fix.** It checks those too, so revoking or retiring a site also ends the transfers of the tokens that it signed.

**Cost.** One signature check a piece, if the node has meanwhile dropped the token from its cache.

**Test.** The `withdraw_its_key` cases in `tests/images/test_ended_transfers.py`.
