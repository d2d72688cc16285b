# The same template, spelt another way, replaced every server of a set

**Fixed.** A set compares what templates mean (`Template.meaning`), and keeps the stored one if a `PUT` means the same.

A model, testing stock clients on real processes, sent a set's template again with its two tags in the other order. All four servers were replaced, and lost their disks.
An empty `description`, line breaks in `user_data` and a named `default` group did the same in the simulator.

**Cause.** A member stores a digest of its template's bytes, and any other digest was taken for a new template.

| Option | Verdict |
|---|---|
| Digest a canonical form. | Every stored template with unsorted tags would get another digest, so the upgrade itself would roll its set. |
| Store templates in a canonical form. | The first unchanged `PUT` after the upgrade would roll the set, and so would going back to a former template. |
| Keep the stored template if the new one means the same. | **Chosen.** By itself it missed a set that goes back to a former template in another spelling. So `members.made_from` also accepts the canonical digest, which new servers store once the fleet is upgraded, and the order of the server's own tags. |

The status counted `up_to_date` with a comparison of its own, which the first try overlooked. It now shares that function.

**Cost.** A `GET` shows the spelling that was sent first.

**Tests.** `tests/compute/sets/test_kept_disks.py`, which also pins a digest that 0.7.0 computed. `tests/operations/test_sets_in_upgrade.py` upgrades a real fleet of 0.7.0 with such a set.
