from tests.operations.rights.callers import OPERATOR, OWN_AGENT, PEER, REGIONS, SITES

RIGHTS = {
    # Inside one site. The caller must know a name that the directory holds.
    "images.write": PEER | OWN_AGENT,
    "images.seal": PEER | OWN_AGENT,
    "images.read": PEER | OWN_AGENT,
    "images.progress": PEER,
    "images.find_spare": PEER,
    "images.is_spare": PEER,
    # Only for a site with a reason to hold the image (`tests/images/test_stolen_site.py`).
    "images.admit": SITES | OPERATOR,
    "images.read_own": PEER | SITES,
    # These give no data.
    "images.has_block": PEER | SITES,
    "images.offer_room": PEER | SITES,
    "images.hold": PEER | SITES,
    "images.is_whole": PEER | SITES,
    "images.in_use": REGIONS,
    # A site ends only an upload that its image's record places there.
    "images.end_upload": SITES,
    "images.can_end_uploads": SITES,
    "images.choose_keepers": SITES,
    # A hub takes only itself off an image's keepers.
    "images.leave_keepers": SITES,
    # Before a site is retired.
    "images.kept_at": OPERATOR,
    "images.stock": OPERATOR,
    "images.read_back": OPERATOR,
    "images.add_keepers": OPERATOR,
}
