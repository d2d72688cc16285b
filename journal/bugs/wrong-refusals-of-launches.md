# Four refusals of a launch were wrong

**Found by** a model, reading the code. Each showed in the simulator.

| how it showed | cause | fix |
|---|---|---|
| A keyed launch named a host and no zone. Its repeat got 400 once the host was removed. | The key belongs to a site, and only the host said which. | Every site is asked for the first answer before the 400, as every site was for the host. |
| An affinity group's first member named no site, and its own was full. It got 403, though a reserve elsewhere had room. | The group's loop moved on only for lack of room. | It also goes on to the reserves that the 403 names, as other launches do. |
| A batch with large extra specs got 413, and a message about a transaction's bytes. | The estimate of a batch's size counts only the request. | The store's refusal becomes the 400 that asks for several requests. Adding the specs to the estimate would have refused batches that 0.5.0 took. |
| A 503 said "Nothing was created." twice. | A refusal for lack of time was wrapped as a failed write. | The time is checked before the write. |

**Cost.** An admin's keyed launch on an unknown host, with no zone, makes one more call to every site.

**Tests.** The last in `tests/compute/test_key_repeats.py`, the last two in `tests/compute/test_refused_launches.py`, and
`test_so_does_the_first_member_of_an_affinity_group` in `tests/quota/test_false_refusals.py`.
