# An edit that changed nothing disabled a project

**Found by** a model, testing access on real processes.

**How it showed.** An admin enabled a project, and its region died just after the 200. Meanwhile a job at another site put a tag that the project already had. The project ended up disabled at every site.

**Cause.** An edit became an ending if its result equalled the site's copy with `enabled` false. That copy was still disabled, so any edit that changed nothing passed. Users had the same fault.

**Fix.** `endings.for_change` tries the edit on an enabled record, so only a request to disable becomes an ending. Such a request may also repeat other fields, which an old copy can wrongly show as unchanged.
So it is compared again once the ending has spread, when the home's last changes have been passed on, and gets 504 if a field differs.

**Rejected.** Refusing every disabling that names another field would stop clients that send the whole record from locking anybody out.

**Cost.** None. Such an edit gets the 503 that other edits get.

**Tests.** `test_an_edit_that_asks_for_no_disabling_undoes_no_enabling` and the next two in `tests/directory/test_pending_endings.py`.
