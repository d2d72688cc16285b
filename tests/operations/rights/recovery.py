from tests.operations.rights.callers import NODES, REGIONS

RIGHTS = {
    "deposits.obstacle": NODES,
    # A region reaches only its own deposit.
    "deposits.open": REGIONS,
    "deposits.store": REGIONS,
    "deposits.look": REGIONS,
    "deposits.read": REGIONS,
}
