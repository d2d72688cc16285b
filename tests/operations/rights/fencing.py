from tests.operations.rights.callers import OPERATOR, PEER

RIGHTS = {
    "fencing.set_bmc": OPERATOR,
    "fencing.forget_bmc": OPERATOR,
    "fencing.reseal": OPERATOR,
    # A region's node also takes this from the site at which it stands.
    "fencing.knock": PEER,
}
