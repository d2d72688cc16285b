# Open: three answers that mislead stock clients

**Found by** a model, testing with stock clients.

| How it shows | Cause |
|---|---|
| A tool that makes sure of an aggregate makes a twin while its site is cut. | The list leaves that site out, and says so only in a header. |
| A security group is still there after its delete's 204. | The default group is not stored, and Tempest's clean-up needs the 204. |
| `GET /subnets` lists one subnet. | Each site alone knows its network. |

**Weighed, and not built.** Refusing an aggregate with no zone while a site is silent. Among 300 sites one always is, so that call
would never work. The list needs each site's last known aggregates.

**Tests.** `tests/api/test_stock_client_traps.py`, expected to fail.
