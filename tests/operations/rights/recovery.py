from tests.operations.rights.callers import REGIONS

RIGHTS = {
    "deposits.can_deposit": REGIONS,
    # A region reaches only its own deposit.
    "deposits.open": REGIONS,
    "deposits.store": REGIONS,
    "deposits.look": REGIONS,
    "deposits.read": REGIONS,
}
