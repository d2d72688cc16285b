"""What a group must know as it goes back in time, and cannot learn from its own state.

Every node keeps it on its disk. Whichever leads first stores it, before any other transaction.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.compute.site import hosts
from skerry.directory.taking_back import take_word
from skerry.mapper import Homes, Transaction
from skerry.models.restores import Briefed
from skerry.node.care.orders import Brief
from skerry.node.private_files import write_private
from skerry.runtime.errors import Invalid, Refused

FILE_NAME = "briefings"
# A command that is run again briefs again, and either attempt may be the one that takes effect.
KEPT = 16


class Briefings:
    def __init__(self, data_dir: Path) -> None:
        self._path = path = data_dir / FILE_NAME
        try:
            self._kept = msgspec.msgpack.decode(path.read_bytes(), type=list[Brief])
        except FileNotFoundError:
            self._kept = []
        except msgspec.DecodeError as error:
            raise Invalid(f"Cannot read {path}: {error}. Remove it, and start again.") from None

    def keep(self, brief: Brief) -> None:
        kept = [*(old for old in self._kept if old.revision != brief.revision), brief][-KEPT:]
        write_private(self._path, msgspec.msgpack.encode(kept))
        self._kept = kept

    def store(self, homes: Homes, tx: Transaction) -> None:
        """For `Homes.before_leading`."""
        brief = next((each for each in self._kept if each.revision == tx.restored_at), None)
        if brief is None or tx.row(Briefed, tx.restored_at):
            return
        tx.put(Briefed(restored_at=tx.restored_at))
        group = homes.topology.group(homes.group)
        if group.kind == "region":
            take_word(tx, brief.word)
        # The site then waits to hear which guests these run, as it does for those that it knew.
        for spec in brief.hosts:
            with suppress(Refused):  # Its agent was refused likewise, so it has no guest.
                hosts.expect(tx, group, [spec])
