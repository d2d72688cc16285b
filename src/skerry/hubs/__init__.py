"""Sites of one or two servers, which keep one more replica on a node of their parent.

That *far replica* is an ordinary one of the hub's group, but has no process, certificate or address
of its own. docs/internals/hubs.md has the rules.
"""

from skerry.hubs.hosting import Hosting
from skerry.hubs.own_replica import replica_for

__all__ = ["Hosting", "replica_for"]
