# Another region takes a change that ends access

**Decision.** If a record's home is silent for 3 s, a site sends a revocation, a disabling, a lost role or a deleted user or credential to another founding region. That region
logs it as an `Ending`. Every copy reads the record as changed, and the home makes the change when it hears of it. `tests/directory/test_endings.py` shows each kind.

## The problem

While a region was lost, one user in 15 could not be locked out anywhere. On real processes, a token whose revocation had got 503 went on to delete a server.

## Options

Only the last was built.

| how long an ending counts | verdict |
|---|---|
| For the version of the record that the site saw | The home may only be cut, and any edit there, even of a description, would give the access back. |
| Until the region that took it deletes it | A site can get that deletion before the home's change, as the two are in different logs. |
| Until the home logs a receipt | A log keeps only a record's last change, so a reader that is half-way can have the receipt and the old record. |
| **Until the record itself lists its id** | The change and its receipt are one row. |

An enabling can reach the home before the ending does. So a site first has the home carry out every ending that the site knows of. If the site knows of none, the ending wins later,
which errs towards no access.

A password cannot be set this way, as that also gives access. A project cannot be deleted, as its quota is at its home.

## One reading

At first each reader applied the endings itself, and [several forgot](../bugs/disabled-project-listed-as-enabled.md). Now every read that shows a record ends in `lapses.current`,
which also hides the credentials that an ending will delete. An ending comes from [what a request asks](../bugs/empty-edit-disabled-a-project.md), and not from how the site's copy would differ.

## Costs

A look-up of a user, project, role or credential reads one more index. A token's check does so once for each change of the directory. Endings of accounts are kept for good. Those of
tokens are deleted a day after the token's end, when the same region next takes one for that user. Away from its home a revocation cannot be dated against a login, so after
1,000 the next one ends all of the user's tokens until the home is back.
