# Ansible left a rule that it was told to remove

Found by a model, testing the clients. `protocol: TCP` made a rule, which is stored as `tcp`. The same task with `state: absent`
searched for `TCP`, found nothing and reported success, so port 22 stayed open. `router:external=1` and `admin_state_up=maybe`
gave empty lists too.

**Cause.** Filters compared raw text, while bodies were parsed.

**Fix.** `api/network/spellings.py` parses both the filter and the row's value, for switches, numbers, times, prefixes and
protocols. A value that the field cannot have gets 400, even if the list is empty.

Two faults that were found by reading went with it. A change of a group's rules now sets its `updated_at`, by which
`project cleanup` chooses what to delete. A sort checks its key in every row, as a null in the first hid a list in the others.

**Cost.** None.

**Test.** `tests/api/network/test_spellings.py`. The sort has none.
