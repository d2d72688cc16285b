"""Taking a group's backup while it serves, and putting one back over the network."""

import hashlib

from skerry.node.care.orders import CheckUpload, Hold, Restore, Upload
from skerry.node.care.restoring import check_backup
from skerry.node.install.inventory import Machine
from skerry.node.repair.backup_files import decrypt
from skerry.node.repair.crew import Crew, Failures, listed
from skerry.runtime.errors import Conflict, OutcomeUnknown, Unavailable
from skerry.store import restored_revision
from skerry.store.interface import Status

UPLOAD_BYTES = 128 << 10


async def restore(crew: Crew, name: str, file: bytes, *, even_if_serving: bool) -> None:
    """No replica stops until all have checked the backup, and none restores until all stop."""
    backup = decrypt(crew.register, file)
    group, digest = crew.group(name), hashlib.sha256(backup).digest()
    check_backup(backup, name)
    statuses = [s for s in (await crew.statuses(name)).values() if isinstance(s, Status)]
    if not even_if_serving and any(status.can_serve for status in statuses):
        raise Conflict(
            f"{name} is serving, and a restore drops all that it has done since the backup. "
            "Nothing was changed. If that is what you want, give --discard-current."
        )
    nodes = [crew.register.machine(member.name) for member in group.members]

    async def stage(node: Machine) -> float:
        for offset in range(0, len(backup), UPLOAD_BYTES):
            await crew.order(node, Upload(offset, backup[offset : offset + UPLOAD_BYTES]))
        report = await crew.order(node, CheckUpload(digest))
        crew.tell(f"{node.name} has checked the backup")
        return report.now

    # The backup's own copy of the map may name members and keys that are long gone.
    _require_all(await crew.brief(name, whole_map=True))
    clocks, failures = await crew.each(nodes, stage)
    _require_all(failures)
    known = [max(status.term, status.commit) for status in statuses]
    revision = restored_revision(backup, max(clocks.values()), known)
    for order in (Hold(revision, [node.name for node in nodes], digest), Restore(revision)):
        if failures := (await crew.order_all(nodes, order))[1]:
            raise OutcomeUnknown(
                f"{listed(failures)} did not confirm its step, so {name} may be stopped: "
                f"{next(iter(failures.values()))} Run the command again, at first without "
                "--discard-current, as the group may yet finish by itself and take writes."
            )
    await crew.until_well(name)
    if group.kind == "region":
        await _publish_whole_map(crew)


async def _publish_whole_map(crew: Crew) -> None:
    """Or the restored directory could bring back a revoked certificate or a retired site."""
    with crew.register.transaction():
        for group in crew.register.groups():
            crew.save(group)

    async def published() -> None:
        await crew.operator.publish()

    await crew.until("the directory", published)


def _require_all(failures: Failures) -> None:
    if failures:
        raise Unavailable(
            f"A restore needs every replica running, and {listed(failures)} is not ready: "
            f"{next(iter(failures.values()))} No data was changed. Try again once it runs, with "
            "this version. For a lost machine, run `skerry group replace`, and enrol and start "
            "the new one."
        )
