"""All that a site's node does for projects' ports and plans."""

from functools import partial

from skerry.archive.gate import Gate
from skerry.compute.attachments.ports.changes import serve_changes
from skerry.compute.attachments.ports.moving import settle
from skerry.compute.attachments.ports.reads import serve_reads
from skerry.compute.attachments.ports.relabelling import relabel
from skerry.compute.attachments.ports.told import Teller
from skerry.compute.far_ports import serve_far_ports
from skerry.compute.site.settings import require_all_known
from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.networks.copier import Copier, Holders
from skerry.networks.doubts import await_moved_ports
from skerry.networks.recovery import serve_shares


def serve_ports(homes: Homes, tokens: Tokens, gate: Gate) -> None:
    serve_changes(homes, tokens, Teller(homes).hurry)
    serve_reads(homes, tokens)
    number = homes.topology.group(homes.site).number

    require_known = partial(require_all_known, site=homes.site)
    holders = Holders(require_known, partial(relabel, number), partial(settle, homes.site))
    serve_shares(homes, require_known)
    Copier(homes, tokens, holders, gate)
    await_moved_ports(homes)
    serve_far_ports(homes)
