# A replacement lost its outer addresses, and a cut site stopped a rotation

**Found by** a model, testing the operator's tools on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `group replace --address` dropped the node's WAN address and reset its API URL, without a word. | Both were made afresh from the new address. | The API keeps its port. If either named another host, the command refuses until it is given. It prints both. |
| `rotate token-keys` gave up after 120 s while a site was cut. | It waited for every node that answered the operator to get the new keys from a region. | After 6 s it sends the map to those that lack it. |

**Cost.** A script that replaces a node behind a gateway must pass `--wan-address` or `--api`. A WAN address that differed only
by its port is still dropped, as it forwarded to the old port.

**Test.** `tests/operations/test_new_places_and_keys.py`.
