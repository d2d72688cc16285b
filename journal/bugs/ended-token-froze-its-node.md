# An ended token froze every node that saw it

**Found by** a model, testing access on real processes.

**How it showed.** A region died just as a role was given, and the role was taken back through another region. Each node that then saw the role's token used a whole core and answered nobody,
even once the region was back. Two or three of a site's three nodes froze.

**Cause.** The ending was confirmed, but the role was not. Endings are found by their record, so the confirmed state showed none, and the token seemed ended by an unconfirmed change.
`Tokens.authenticate` waited for the ending's region to confirm it. That wait returned without yielding, and the loop went round for ever.

**Fix.** A confirmed ending voids a token whether or not its record is confirmed, since undoing the record would void it too. No doubt gets a second wait, so any other such state gives 503.
The check of an original password had the same loop, and has the same bound.

A related answer was too sure. A site with an ending gave 401 to a token from after access was given again. If the token saw a later record than the site has, the site now asks the home, or answers 503.

**A failed test.** The first one held back the release of unconfirmed rows, and passed without the fix. The change had come through another region, already confirmed.

**Cost.** A token that meets two unconfirmed changes of one record in a row gets 503 after the first.

**Tests.** The first two in `tests/directory/test_pending_endings.py`, and `test_a_site_that_missed_the_enabling_does_not_call_a_later_token_ended`.
