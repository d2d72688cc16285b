# Three answers misled stock clients

**Found by** a model, testing with stock clients.

| How it showed | Cause | Fix |
|---|---|---|
| A tool that makes sure of an aggregate made a twin while its site was cut. | The list left that site out, and said so only in a header. | Each site keeps a copy of its aggregates at its region, and the list shows that for a silent site. A new name is confirmed [only once the region has it](aggregate-made-in-a-cut-not-listed.md). |
| `GET /subnets` listed one subnet. | Each site alone knew its network. | The region has that too, and the list asks the regions. A subnet that none can give has null addresses. |
| A security group was still there after its delete's 204. | The default group is not stored, and Tempest's clean-up accepts only 204 or 404. | As in Neutron, the group that is made again has a new id. The project counts the deletions. |

| option | why not |
|---|---|
| Refuse the list, or an aggregate with no zone, while any site is silent | Among 300 sites one always is. |
| A new kind of record in the directory | A site of 0.5.0 skips such a record, and would still lack it after its upgrade. |
| A field of the site's membership | A site that has no such record would get one, and it would override the fleet map. |

A model that tested these fixes found two faults in them.

- A restored region gave a healthy site's old network and aggregates for up to ten minutes, as a site told it only of changes.
  A restored region now asks each of its sites to tell it again, until that site answers. At first sites learnt of the restore from the
  region's log, but they follow none of a region that was added later (`tests/operations/test_taken_back.py`).
- A keyed launch that named its security group by id got 400 when it was repeated after the group's deletion, as the group was checked
  before the key was looked up. A deleted group is now refused only if the key has no answer.

**What remains.** The list lacks the aggregates of a silent site whose region is silent too, as all are from a cut site. `Skerry-Unavailable-Sites` counts them.
A keyed launch that named a host and no site gets 400 if it is repeated after that host's removal, as its site is then unknown. It makes
no second server, and has a test that is expected to fail.

**Cost.** A list of subnets waits for the regions, for at most 2 s, where it waited for nobody. A list of aggregates waits as much more if a site
is silent. A site tells its region of each change, and again every ten minutes.

**Tests.** `tests/api/test_stock_client_traps.py`, and one in `tests/operations/test_stragglers.py`.
