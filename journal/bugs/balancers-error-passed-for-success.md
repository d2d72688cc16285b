# A balancer's own error passed for success

**Found by** a model, testing stock clients behind HAProxy on real processes.

**How it showed.** `openstack role remove` was paused before its last request while two of the site's nodes were killed. HAProxy answered 503, the command exited with 0, and the role stayed.

**Cause.** openstacksdk ignores the status of some calls. A node therefore refuses those with a redirect that the client cannot follow, but the balancer's own errors never pass through a node.

**Fix.** The guide's HAProxy does the same for its own errors, on those paths and for that client. The command then exits with 1, and names the status.

**Cost.** That client no longer repeats an image's transfer after the balancer's 503. Another balancer needs the like settings.

**Test.** `test_its_own_errors_are_redirected_wherever_a_nodes_are` in `tests/api/test_guides_balancer.py`, which reads the guide and runs no HAProxy.
