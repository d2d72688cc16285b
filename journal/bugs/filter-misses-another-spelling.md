# Ansible left a rule that it was told to remove

Found by a model, testing the clients. `protocol: TCP` made a rule, which is stored as `tcp`. The same task with `state: absent`
searched for `TCP`, found nothing and reported success, so port 22 stayed open. `router:external=1` and `admin_state_up=maybe`
gave empty lists too.

**Cause.** There were two. Ansible compares its task with the rules that a group shows, letter by letter. And filters compared raw text, while bodies were parsed.

**Failed try.** The first guess was that Ansible searches with a filter. With filters mended, the rule still stayed.

**Fix.** A task that would make a rule in capitals gets 400. Keeping each rule's spelling was tried first, and [caused another bug](ansible-misses-a-rule-in-capitals.md).

`api/network/spellings.py` parses both the filter and the row's value, for switches, numbers, times, prefixes and
protocols. A value that the field cannot have gets 400, even if the list is empty.

Two faults that were found by reading went with it. A change of a group's rules now sets its `updated_at`, by which
`project cleanup` chooses what to delete. A sort checks its key in every row, as a null in the first hid a list in the others.

**Cost.** Other users of openstacksdk must send lower case too.

**Test.** `tests/api/network/test_spellings.py`. The sort has none.
