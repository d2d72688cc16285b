# Going back to a set's former template replaces its servers

Open. Found by a model, testing server sets on real processes.

Two members each had a key pair named `deploy`, and one made a set of three with it. The other sent a template with no `key_name`, and then the former
one, just as a `GET` had shown it. The two servers that still had that template were deleted with their disks. When the first member sent both, they stayed.

**Cause.** `settled` in `compute/sets/keys.py` keeps the set's key only while `key_name` stays. Once another template has come between, the name means
the sender's own pair, so the former template comes back with another key, which no reply shows. [The earlier fix](colleagues-put-rolls-a-set.md) left this case.

**Test.** `test_going_back_to_a_template_with_a_key_keeps_its_servers` in `tests/compute/sets/test_open_parts.py` is expected to fail.
