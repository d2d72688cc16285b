"""A node is paused between a change's commit and its answer, while the home is restored."""

import pytest

from simulation.fleet import PASSWORD
from skerry.directory import ending_editor, log
from skerry.directory.placement import home_of
from skerry.recovery.deposits.sender import Sender
from tests.quota.test_restored_projects import REGION, by_restore

USERS, SITE = "/identity/v3/users", "site-008"

CHANGES = {
    "edit": lambda admin, user: admin.begin(
        "PATCH", f"{USERS}/{user.user_id}", {"user": {"enabled": False}}
    ),
    "delete": lambda admin, user: admin.begin("DELETE", f"{USERS}/{user.user_id}"),
    "create": lambda _, user: user.begin(
        "DELETE", "/identity/v3/auth/tokens", None, {"X-Subject-Token": user.token}
    ),
    "password": lambda _, user: user.begin(
        "POST",
        f"{USERS}/{user.user_id}/password",
        {"user": {"original_password": PASSWORD, "password": "new"}},
    ),
}


@pytest.mark.parametrize("is_lost", [True, False])
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("has_stand_in", [False, True])
def test_a_change_is_confirmed_only_if_the_restore_kept_it(
    wide, monkeypatch, change, is_lost, has_stand_in
):
    """Or if another region has taken it, which no new password can be."""
    if not has_stand_in:
        monkeypatch.setattr(ending_editor, "REGIONS_TO_TRY", 0)
    world, home, entry = wide.world, wide.leader(REGION).program.homes, wide.endpoint(SITE)
    users = (wide.new_tenant(f"user-{number}") for number in range(30))
    user = next(each for each in users if home_of(home.topology, each.user_id).name == REGION)
    world.run_for(3)
    go_back, origin = by_restore(wide, REGION), wide.groups[REGION].number
    before = log.end_of(home.local, origin)
    if is_lost:
        monkeypatch.setattr(Sender, "wake", lambda _: None)
        world.after(1.5, monkeypatch.undo)
    pending = CHANGES[change](wide.admin.at(entry), user.at(entry))
    world.run_until(lambda: log.end_of(home.local, origin) != before)
    entry.pause()
    world.run_for(0.5)
    world.after(5, entry.resume)
    go_back()
    status = pending.result().status
    world.run_for(10)
    is_lost &= change == "password" or not has_stand_in
    assert user.at(SITE).get("/compute/v2.1/flavors").status == (200 if is_lost else 401)
    assert status in ((504,) if is_lost else (200, 204))
