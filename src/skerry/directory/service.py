"""The directory as one node holds it."""

from collections.abc import Callable

from skerry.directory import beside_0_8
from skerry.directory.beat import FeedSource
from skerry.directory.belongings import KeyPairs, ServerGroups
from skerry.directory.caller import Caller
from skerry.directory.catalog import Flavors, Images
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor
from skerry.directory.ending_editor import EndingEditor, carry_out_endings
from skerry.directory.feed import FeedReader
from skerry.directory.home import DirectoryHome
from skerry.directory.lease import Lease, serve_leases
from skerry.directory.membership import Memberships, keep_topology_current
from skerry.directory.moves.aftermath import tidy_copy
from skerry.directory.moves.fencing import serve_fences
from skerry.directory.moves.heir import serve_standing
from skerry.directory.opening import Opener, serve_openings
from skerry.directory.permits import Permits
from skerry.directory.restored_site import RestoredSite
from skerry.directory.stamps import Stamps
from skerry.directory.ticks import Ticker
from skerry.directory.trimming import Trimmer
from skerry.mapper import Homes


class Directory:
    def __init__(self, homes: Homes, copy: Copy, check: Callable[[str], Caller]) -> None:
        """`check` says whose token it is given, or refuses it."""
        # A region edits only for a site, which confirms the change itself.
        editor = EndingEditor(homes, copy) if homes.rpc.identity.role == "site" else Editor(homes)
        self.editor = editor
        self.flavors = Flavors(homes, copy, editor)
        self.images = Images(homes, copy, editor)
        self.key_pairs = KeyPairs(homes, copy, editor)
        self.server_groups = ServerGroups(homes, copy, editor)
        self.memberships = Memberships(homes, editor)

        keep_topology_current(homes)
        stamps, permits = Stamps(homes), Permits(homes.runtime)
        stamps.serve()
        FeedReader(homes, copy, stamps, permits)
        serve_fences(homes)
        serve_leases(homes)
        serve_standing(homes)
        tidy_copy(homes)
        if homes.rpc.identity.role == "region":
            lease = Lease(homes, permits)
            DirectoryHome(homes, copy, check, lease)
            beside_0_8.serve(homes, FeedSource(homes, lease, stamps), stamps)
            Trimmer(homes)
            Ticker(homes)
            carry_out_endings(homes)
            copy.cascades.follow()
            serve_openings(homes)
        else:
            beside_0_8.ignore_warnings(homes)
            Opener(homes)
            RestoredSite(homes, copy)
