"""Which images a keeper lacks and cannot copy, as when both keepers have lost their disks."""

from collections import defaultdict

from skerry.images.stock import STOCK
from skerry.mapper.ages import some_of
from skerry.monitoring.reports import GroupReport
from skerry.monitoring.troubles import Trouble
from skerry.net.rpc import Rpc


async def image_troubles(
    rpc: Rpc, site: str, report: GroupReport, timeout_s: float
) -> list[Trouble]:
    lackers, causes = defaultdict[str, list[str]](list), dict[str, str]()
    for node in (name for name, heard in report.heard.items() if heard.stuck_images):
        for image_id, cause in (await rpc.call(node, STOCK, [], timeout_s)).stuck.items():
            lackers[image_id].append(node)
            causes[image_id] = cause
    return [
        Trouble(
            "critical" if len(nodes) == len(report.heard) else "warning",
            "image_copy",
            f"{site}: {image_id}",
            f"The image's data is missing from {some_of(nodes)}. {causes[image_id]}",
        )
        for image_id, nodes in lackers.items()
    ]
