# Ansible leaves a rule that was made in capitals

Partly open. Found by a model, testing [the fix for another spelling](filter-misses-another-spelling.md). Rules were made with `TCP` through Neutron's API and
Nova's. Tasks with `protocol: tcp` and `state: absent` reported success, and left both. On 0.7.0 they removed both.

**Cause.** Since that fix a rule shows its protocol as it was sent, and Ansible compares that with its task, letter by letter.

**Fix.** Nova's API stores lower case again. Ansible makes no rule through it.

**Still open** for a rule that was made through Neutron's API. Ansible sends nothing of its task, so whichever single spelling a rule shows, a task with the other misses it.
None of these was built:

| Option | Outcome |
|---|---|
| Store lower case, as 0.7.0 did. | A task misses the rule that it made itself, which seems the likelier case. |
| Refuse capitals. | It ends both cases, but stops clients that work today. A task with `TCP` still misses a rule made with `tcp`. |
| List the rule under both spellings. | Every client sees a rule that does not exist. |

**Test.** In `tests/api/network/test_spellings.py`: the test of Nova's rules, and `test_ansible_finds_a_rule_in_capitals_by_its_usual_spelling`, which is expected to fail.
