"""All that a site's node does for projects' ports and plans."""

from functools import partial

from skerry.compute.attachments.ports.changes import serve_changes
from skerry.compute.attachments.ports.moving import settle
from skerry.compute.attachments.ports.reads import serve_reads
from skerry.compute.attachments.ports.relabelling import relabel
from skerry.compute.far_ports import serve_far_ports
from skerry.compute.site.settings import require_all_known
from skerry.directory import Tokens
from skerry.mapper import Homes
from skerry.networks.copier import Copier, Holders
from skerry.networks.doubts import await_moved_ports
from skerry.networks.recovery import serve_shares


def serve_ports(homes: Homes, tokens: Tokens) -> None:
    serve_changes(homes, tokens)
    serve_reads(homes, tokens)
    number = homes.topology.group(homes.site).number
    holders = Holders(
        partial(require_all_known, site=homes.site),
        partial(relabel, number),
        partial(settle, homes.site),
    )
    serve_shares(homes, holders.require_all_known)
    Copier(homes, tokens, holders)
    await_moved_ports(homes)
    serve_far_ports(homes)
