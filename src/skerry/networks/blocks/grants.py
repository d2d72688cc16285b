"""A region's decisions about one project's blocks. Nothing here does any I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from skerry.models.plans import Blocks, Join, Network, Plan, Spans, Subnet
from skerry.networks import edits
from skerry.networks.blocks import spans
from skerry.networks.blocks.holding import fitting
from skerry.networks.protocol import BlockWant, Lack

# A site's first block has this many to spare, or this share of the subnet if that is more.
FIRST_BLOCK, FIRST_SHARE = 4, 1 / 1024
# Beyond its need, a site is granted at most this share of what no site has.
SPARE_SHARE = 1 / 8
# A network's hinted sites begin with this share between them. Others must not have to ask those.
HINTED_SHARE = 1 / 2
# A launch is accepted before it has its address only while the region has so many to grant.
ROOMY = 64


class Grants:
    def __init__(self, plan: Plan, joins: dict[str, Join]) -> None:
        """It changes `joins`, which are by their sites."""
        self._plan, self._joins, self._before = plan, joins, dict(joins)

    def hear(self, said: Join, may_have_forgotten: bool) -> None:
        """Take what a site has given back. If the region went back, the site may know better."""
        join = self._joins[said.site]
        if said.turn < join.turn:
            return
        if said.blocks_version > join.blocks_version:
            others = (each for each in self._joins.values() if each is not join)
            blocks = apart_from(said.blocks, others) if may_have_forgotten else join.blocks
            self._joins[said.site] = with_blocks(join, blocks, after=said)
        elif said.blocks_version == join.blocks_version:
            kept = (key for key in join.blocks if key in said.blocks and key in self._plan.items)
            self._set(join, {k: spans.common(join.blocks[k], said.blocks[k]) for k in kept})

    def meet(self, want: BlockWant) -> dict[str, int] | None:
        """If too few are free: the version of each holder's blocks, from the largest down."""
        known, key = self._before.get(want.site), want.lack.network_id
        if not (known and _still_stands(want, known) and self._plan.find(Network, key)):
            return None
        count = want.count
        if not (want.lack.address or self._joins[want.site].blocks.get(key)):
            count = max(count, self._hinted_share(want.site, want.lack))
        if (
            self._grant(want.site, want.lack, count, SPARE_SHARE * (count == want.count))
            >= want.count
        ):
            return None
        fit = fitting(self._plan, want.lack)
        held = {
            site: spans.size(spans.common(join.blocks.get(key, ()), fit))
            for site, join in self._joins.items()
        }
        in_turn = sorted(filter(held.get, held), key=lambda site: -held[site])
        return {site: self._joins[site].blocks_version for site in in_turn}

    def top_up(self, said: Join, subnet_ids: Iterable[str]) -> tuple[str, ...]:
        """Returns those with nothing to spare. With no token, a site joins only by a hint."""
        if said.blocks_version != self._before[said.site].blocks_version:
            return ()
        return tuple(key for key in subnet_ids if not self._top_up(self._joins[said.site], key))

    def roomy(self) -> list[str]:
        """The networks on which a new port with any groups is all but sure to be made."""
        plan = self._plan
        usual = (n.id for n in plan.all(Network) if n.has_security and not plan.closing)
        return [key for key in usual if spans.size(self._free(Lack(key))) >= ROOMY]

    def is_no_longer_roomy(self) -> bool:
        """Whether these grants have taken a network's free addresses below that."""
        changed = {
            key
            for site, join in self._joins.items()
            if (before := self._before.get(site)) and join.blocks is not before.blocks
            for key in join.blocks
        }
        tight = [Lack(key) for key in changed if spans.size(self._free(Lack(key))) < ROOMY]
        return any(spans.size(Grants(self._plan, self._before)._free(t)) >= ROOMY for t in tight)

    def _top_up(self, join: Join, subnet_id: str) -> int:
        if (subnet := self._plan.find(Subnet, subnet_id)) is None:
            return 0
        lack = Lack(subnet.network_id, subnet.id)
        held = join.blocks.get(subnet.network_id)
        has_none = not spans.common(held or (), fitting(self._plan, lack))
        if has_none and (share := self._hinted_share(join.site, lack)):
            return self._grant(join.site, lack, share, 0)
        return 0 if held is None else self._grant(join.site, lack, 0, SPARE_SHARE)

    def _hinted_share(self, site: str, lack: Lack) -> int:
        if site not in (hints := edits.required(self._plan, Network, lack.network_id).hints):
            return 0
        return int(spans.size(self._free(lack)) * HINTED_SHARE / len(hints)) or 1

    def _grant(self, site: str, lack: Lack, count: int, spare_share: float) -> int:
        """What it adds to spare doubles what the site has."""
        join, fit, free = self._joins[site], fitting(self._plan, lack), self._free(lack)
        held = join.blocks.get(lack.network_id, ())
        usual = max(FIRST_BLOCK, spans.size(fit) * FIRST_SHARE, spans.size(spans.common(held, fit)))
        more = spans.some(free, count + int(min(usual, spans.size(free) * spare_share)))
        self._set(join, join.blocks | {lack.network_id: spans.union(held, more)})
        return spans.size(more)

    def _free(self, lack: Lack) -> Spans:
        fit, key = fitting(self._plan, lack), lack.network_id
        held = (spans.common(join.blocks.get(key, ()), fit) for join in self._joins.values())
        return spans.without(fit, spans.joined(run for each in held for run in each))

    def _set(self, join: Join, blocks: Blocks) -> None:
        if blocks != join.blocks:
            self._joins[join.site] = with_blocks(join, blocks, after=join)


def _still_stands(want: BlockWant, join: Join) -> bool:
    """A later grant may have met it. But a named address cannot be granted twice."""
    if want.lack.address and join.has_ports:
        return want.version <= join.blocks_version
    return want.version == join.blocks_version


def with_blocks(join: Join, blocks: Blocks, after: Join) -> Join:
    version = max(join.blocks_version, after.blocks_version) + 1
    return replace(join, blocks=blocks, blocks_version=version)


def apart_from(blocks: Blocks, others: Iterable[Join]) -> Blocks:
    theirs = [join.blocks for join in others]
    return {
        key: spans.without(held, spans.joined(run for each in theirs for run in each.get(key, ())))
        for key, held in blocks.items()
    }
