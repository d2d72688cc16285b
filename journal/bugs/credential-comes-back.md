# An application credential worked again once its user was enabled or given the role again

Found by a model, trying the symptom of a public Keystone report on real processes.

**Cause.** A credential was deleted only with its user, and a login with it looked only at the present user and grant.

**Fix.** The user's home deletes its credentials when the user is disabled, and those of a project when it learns that a
role there was lost. A credential records how much of the project's home its maker had seen. That tells one made before the
loss from one made after, and lets any site refuse it while the user's home is down.

**Cost.** Jobs need a new credential after either change, as in Keystone. One made by 0.5.0 has no such record, so it ends
only once its user's home hears of the loss, and one that had already come back stays.

**Test.** The tests of credentials in `tests/directory/test_ended_access.py`.
