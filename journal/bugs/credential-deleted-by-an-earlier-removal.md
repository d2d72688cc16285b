# A credential was deleted for a role that was lost before it was made

**Found by** a model, testing access on real processes.

**How it showed.** One of a user's two roles was removed while the project's region was down. Six seconds later the user made a credential and a trust, with 201. Both were deleted when the region came back.

**Cause.** The home dates a lost role when it carries the ending out, and deletes every credential that is older.

**Fix.** The user's home refuses a new credential or trust with 503 if its token knew of a removal that the grant does not list yet. The token says so itself, so this holds even before that home has copied the ending.

**Not built.** A credential could record how many removals its token knew, and be spared. A count does not say which ones they were, and two regions can each take one. So a credential from before a removal could outlive it,
unless tokens and credentials named every ending. Refusing errs towards no access, and changes no format.

**Cost.** That user makes no credential or trust in that project until its region is back or re-homed. Password logins and other projects are not affected.

**Test.** `test_no_credential_is_made_that_an_earlier_removal_would_delete` in `tests/directory/test_pending_endings.py`.
