# Two messages meant one thing to 0.6.0 and another to 0.7.0

**Found by** a model, comparing the types of every call, record and positional struct of the two releases. The upgrades under load had
once missed a message that 0.6.0 could not decode, as they see only what their load causes. `tests/operations/wire` now makes that comparison.

**A token outlived its role.** 0.6.0 put the lead of its signer's clock into a token, and 0.7.0 uses that place for the number of lost roles that the
signer knew of. So an old token from a fast clock survived a role's removal through a stand-in region, at a site that had yet to hear that the upgrade was over.
The number now counts only in a token with a proof, which 0.6.0 never made. A new place for it was tried first, but took a token past its limit of 300 characters.

**A snapshot could reach a leader of 0.6.0,** which cannot decode that action and would call the request invalid. The endpoint checked only its region's
version. It now gives 503 until the upgrade has ended. It knows that by itself, so a snapshot also takes 6 round trips in place of 7.

**A wrong guess.** `Omissions.outages` now takes only an empty list. That is safe, as 0.6.0 fills it only for an index node of 0.5.0.

**What the comparison cannot see.** An appended field always decodes, so only reading its sender shows whether an old node may ignore it.
Nor does it see a struct with named fields, or a plain tuple, that travels inside bytes.
