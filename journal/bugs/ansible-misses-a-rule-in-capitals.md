# Ansible leaves a rule that was made in capitals

Partly open. Found by a model, testing [the fix for another spelling](filter-misses-another-spelling.md). Rules were made with `TCP` through Neutron's API and
Nova's. Tasks with `protocol: tcp` and `state: absent` reported success, and left both. On 0.7.0 they removed both.

**Cause.** Since that fix a rule showed its protocol as it was sent, and Ansible compares that with its task, letter by letter.

**Fix.** Both APIs store lower case, as Neutron and 0.7.0 do, so a task with `tcp` finds the rule whoever made it. Capitals get 400 if they come from openstacksdk, which
is all that Ansible's requests name. So no task makes a rule that it could not remove.

**Cost.** A program that sends `TCP` through that SDK must now send `tcp`. 0.7.0's docs offered only lower case.

| Option not chosen | Outcome |
|---|---|
| Only store lower case. | A task misses the rule that it made itself. |
| Refuse capitals from every client. | It stops more clients, and the case below remains. |
| List the rule under both spellings. | Every client sees a rule that does not exist. |

**Still open.** A task with `TCP` and `state: absent` leaves a `tcp` rule that something else made. Ansible reads the group and compares on its own side. A task with
`TCP` and one with `udp` send the same requests, and only the first should remove the rule, so no node can tell them apart.

**Test.** `test_a_rule_has_one_spelling_and_ansible_can_make_none_with_another` in `tests/api/network/test_spellings.py`.
