# A former leader kept an agent's poll, and orders did not reach the agent

**Fixed.** A node ends its agents' polls when it stops leading, and an order that is lost with its connection goes out again with the next poll.

**Found by** CI. After `skerry rotate authority`, `skerry rotate status` said that a healthy agent "is not connected to its site". `test_every_key_is_rotated_with_no_restart_and_no_failed_call` then failed in one of 12 runs on three cores. We did not keep that run's message, but its logs show the change of leader that this cause needs.

**Cause.** The rotation closes every connection, which often moves a site's lead. The former leader kept the agent's dead poll for up to a minute. It gave the next order to that poll, and waited 3 of the order's 5 s.
The caller took the 2 s that were left as too few for another attempt, and so never asked the new leader. An order that was lost with its connection, under one leader, failed in the same way.

**Cost.** An agent of a site with no leader takes no order. Before, it could take one within a minute of the last leader's end.

**Test.** `tests/operations/test_orders_for_agents.py`. Both cases failed with the words that CI printed.
