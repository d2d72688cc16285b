"""What a site tells a hypervisor that builds real guests, beyond the instruction itself."""

from skerry.compute.agents import images
from skerry.compute.agents.protocol import BLUEPRINT, Blueprint
from skerry.compute.agents.sessions import is_agent_of, require_hosts
from skerry.compute.attachments import ports
from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.claims import host_named
from skerry.compute.site.settings import settings_of
from skerry.compute.steps.live import RECEIVING
from skerry.compute.steps.move import ARRIVING
from skerry.directory.placement import home_of
from skerry.identity import Tokens
from skerry.mapper import Homes, replace
from skerry.models.directory import Image
from skerry.models.hosts import Claim
from skerry.models.operations import SNAPSHOT
from skerry.models.servers import Server
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Unavailable

# A step fails if the site lacks its image, and for so long cannot ask the image's region.
IMAGE_WITHIN_MS = 60_000


def serve_blueprints(homes: Homes, tokens: Tokens) -> None:
    async def image_of(server: Server, image_id: str) -> Image | None:
        try:
            image = await tokens.copy.find(Image, image_id)
            if image and not image.file and server.has_stored_image and image_id == server.image_id:
                await tokens.copy.catch_up(home_of(homes.topology, image_id))
                image = await tokens.copy.find(Image, image_id)
            return image
        except Unavailable:
            waited_ms = homes.runtime.clock.wall() * 1000 - server.updated_at
            if waited_ms < IMAGE_WITHIN_MS or not tokens.copy.standing.is_level():
                raise
            raise Conflict(
                f"Image {image_id} is deleted or has not reached this site, which cannot "
                "ask its region."
            ) from None

    async def blueprint(peer: Identity, request: tuple[str, str, bool]) -> Blueprint:
        host, server_id, wants_image = request
        require_hosts(peer, frozenset([host]))
        reader = await homes.sync()
        claim, server = reader.get(Claim, host, server_id), reader.get(Server, server_id)
        if claim is None or claim.unknown or claim.tombstone or server is None:
            raise Conflict(f"{host} holds no claim for that server.")
        flavor = server.move.new_flavor if server.move else server.flavor
        is_received = server.move and server.move.stage == RECEIVING.name
        move = server.move if server.task == ARRIVING.task or is_received else None
        sender = images.as_neighbour(host_named(reader, move.source)) if move else None
        site = SiteFacts(homes.topology.group(homes.site).number, settings_of(reader, homes.site))
        # A disk that moves brings its image with it.
        wants_image = wants_image and move is None and bool(server.image_id)
        image = await image_of(server, server.image_id) if wants_image else None
        if source := images.source_of(image):
            source = replace(source, neighbours=images.holders(homes.local, source.sha256))
        network = network_of(site.settings, site.number)
        plan = Blueprint(
            name=server.name,
            site=server.site,
            network=network.cidr,
            gateway=network.gateway,
            name_servers=site.settings.name_servers,
            image=source,
            metadata=server.metadata,
            key_name=server.key_name,
            launch_index=server.launch_index,
            first_name=server.first_name,
            has_more_disks=bool(flavor.ephemeral_gb or flavor.swap_mb),
            ephemeral_gb=flavor.ephemeral_gb,
            swap_mb=flavor.swap_mb,
            comes_from=sender,
            goes_to=move.target if move else None,
            left_with=claim.guest.generation if move and claim.guest and host == move.source else 0,
        )
        if server.task == SNAPSHOT.code and server.snapshot_id:
            snapshot = await image_of(server, server.snapshot_id)
            if snapshot and snapshot.upload and snapshot.upload.server_id == server.id:
                plan = replace(plan, snapshot_stem=snapshot.upload_stem)
        return ports.describe(reader, site, server, plan)

    homes.rpc.serve(BLUEPRINT, blueprint, is_agent_of(homes.site))
