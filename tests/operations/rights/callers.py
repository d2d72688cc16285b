"""The kinds of caller, named from the point of view of the node that is called.

A row with an ADMIN or a USER in it also needs such a token in the request, except from an operator.
"""

OPERATOR = {"operator"}
PEER = {"peer"}
OWN_AGENT = {"own agent"}
# A region's own nodes are its peers.
REGIONS = {"own region", "other region"}
SITES = {"other site"}
NODES = PEER | REGIONS | SITES
# Each procedure that these carry has its own row.
EVERYONE = NODES | OPERATOR | OWN_AGENT | {"other agent"}
ADMIN, USER = {"admin token"}, {"user token"}
