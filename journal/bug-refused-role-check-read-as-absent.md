# openstacksdk took a refused check of a role for its absence

**Found by** a model, testing with stock clients.

**How it showed.** At a cut site, `revoke_role` returned False with no error, and the user kept the role.

**Cause.** The client first sends a HEAD, and reads any status but 204 as "absent". Ansible's source likewise ignores the status of its PUT of a server's tags.

**Fix.** Both calls join [those whose refusals that client cannot pass over](bug-role-remove-hides-refusal.md). A check's 404 stays. So do 400 and 404 for tags, as Ansible sends null when it has none to change. So it still misses the 400 for an invalid tag.

**Cost.** The SDK's own `set_tags` gets these refusals as another type of exception. An Ansible update whose null tags meet a 429 fails.

**Tests.** `tests/api/identity/test_keystone.py` and `tests/listing/test_own_writes.py`.
