"""The boots and arrivals under way on each host, and which of them no agent has been sent.

Only the leader that wrote an instruction can know that, so a new leader takes them all as sent.
"""

from collections.abc import Iterable

from skerry.compute.agents.protocol import Report
from skerry.compute.site.standing import Standing
from skerry.mapper import RecordChange
from skerry.models.hosts import Claim, Guest


class Boots:
    def __init__(self, standing: Standing) -> None:
        self._booting = standing.booting
        # By host and server. That host cannot have that guest.
        self.unsent: dict[tuple[str, str], None] = {}

    def note_change(self, change: RecordChange[Claim], claim: Claim) -> None:
        guest = claim.guest
        if change.stored.after is None or claim.tombstone:
            self._booting[claim.host].discard(claim.server_id)
            self.unsent.pop((claim.host, claim.server_id), None)
        elif guest and guest.operation.brings_guest and claim.instructed_at == claim.revision:
            # Only a claim's first instruction counts, as a confirmation repeats an arrival's.
            before = change.before
            if not (before and before.guest) and not claim.unknown:
                self._booting[claim.host].add(claim.server_id)
                self.unsent[claim.host, claim.server_id] = None

    def note_hello(self, hosts: frozenset[str]) -> None:
        self.unsent = {key: None for key in self.unsent if key[0] not in hosts}
        for host in hosts:
            self._booting.pop(host, None)

    def note_due(self, host: str, guests: Iterable[Guest]) -> None:
        for guest in guests:
            self.unsent.pop((host, guest.server_id), None)
            if guest.operation.brings_guest:
                self._booting[host].add(guest.server_id)

    def note_sent(self, instructions: list[tuple[str, Guest]]) -> None:
        for host, guest in instructions:
            self.unsent.pop((host, guest.server_id), None)

    def note_reports(self, reports: list[Report]) -> None:
        for report in reports:
            self._booting[report.host].discard(report.server_id)
