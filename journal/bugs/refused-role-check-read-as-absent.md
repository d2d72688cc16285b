# openstacksdk took a refused check of a role for its absence

**Found by** a model, testing with stock clients.

**How it showed.** At a cut site, `revoke_role` returned False with no error, and the user kept the role.

**Cause.** The client first sends a HEAD, and reads any status but 204 as "absent". Ansible's source likewise ignores the status of its PUT of a server's tags.

**Fix.** Both calls join [those whose refusals that client cannot pass over](role-remove-hides-refusal.md). A check's 404 stays. So does a 404 for tags, and any refusal of the null that Ansible sends when it has none to change.
At first every 400 for tags stayed, so a play with the tag `a/b` reported a change that was not made.

**Cost.** The SDK's own `set_tags` gets these refusals as another type of exception.

**Tests.** `tests/api/identity/test_keystone.py` and `tests/listing/test_own_writes.py`.
