"""An endpoint's side: making, reading, changing and deleting a set's record."""

from typing import Any

from skerry.compute.sets import keys, templates, user_data
from skerry.compute.site.admin_calls import known_site
from skerry.directory import Caller, Directory
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.placement import UUID_ID, uuid_beside
from skerry.images.service import current_image
from skerry.mapper import Homes, replace
from skerry.models.directory import Flavor, Grant, Project, User
from skerry.models.server_sets import ServerSet, Template
from skerry.runtime.errors import Invalid, NotFound, OutcomeUnknown, SkerryError


class ServerSets:
    def __init__(self, homes: Homes, copy: Copy, directory: Directory) -> None:
        self._homes, self._copy, self._directory = homes, copy, directory
        self._editor = Editor(homes, copy)

    async def get(self, caller: Caller, set_id: str) -> ServerSet:
        """With its user data for a member, and for a reader if this site has it anyway."""
        wish = _seen_by(caller, await self._copy.find(ServerSet, *_key(set_id)), set_id)
        if caller.has("member", wish.project_id):
            return await user_data.shown(self._homes, caller.token, wish)
        return user_data.as_held(self._homes.local, wish)

    def of_project(self, caller: Caller, project_id: str) -> list[ServerSet]:
        """By name."""
        caller.require("reader", project_id)
        held = self._copy.local.query(ServerSet).where(project_id=project_id)
        return sorted((each for each in held if not each.deleted), key=lambda each: each.name)

    async def create(self, caller: Caller, **fields: Any) -> ServerSet:
        await self._look_up(caller, fields["sites"], fields["template"])
        now_ms = self._now_ms()
        wish = ServerSet(
            id=uuid_beside(self._homes, caller.project_id),
            project_id=caller.project_id,
            user_id=caller.claims.user_id,
            created_at=now_ms,
            updated_at=now_ms,
            **fields,
        )
        wish = keys.settled(self._homes.local, caller.user_id, wish, None)
        templates.launch_for(self._homes.local, wish)
        return await self._whole(caller, await self._editor.create(caller.token, wish))

    async def update(self, caller: Caller, set_id: str, **fields: Any) -> ServerSet:
        """A set whose image has gone can still be made smaller."""

        def change(old: ServerSet) -> ServerSet:
            _seen_by(caller, old, set_id)
            new = replace(old, user_id=caller.claims.user_id, updated_at=self._now_ms(), **fields)
            if "template" in fields:
                new = keys.settled(self._homes.local, caller.user_id, new, old)
            if new.template.meaning() == old.template.meaning():
                # Its servers know it by its digest.
                return replace(new, template=user_data.sent_again(old, new.template))
            if new.project_id == caller.project_id:
                templates.launch_for(self._homes.local, new)
            return new

        key = _key(set_id)
        await self._look_up(caller, fields.get("sites", ()), fields.get("template"))
        stored = await self._editor.update(caller.token, ServerSet, key, change)
        return await self._whole(caller, stored)

    async def delete(self, caller: Caller, set_id: str) -> None:
        def end(old: ServerSet) -> ServerSet:
            return replace(_seen_by(caller, old, set_id), deleted=True, updated_at=self._now_ms())

        await self._editor.update(caller.token, ServerSet, _key(set_id), end)

    async def _whole(self, caller: Caller, stored: ServerSet) -> ServerSet:
        try:
            return await user_data.deposited(self._homes, caller.token, stored)
        except SkerryError as error:
            raise OutcomeUnknown(
                f"Server set {stored.id} is stored, but its user data is not known to be safe. "
                f"Send its `server` again with a PUT. {error.message}"
            ) from None

    async def _look_up(
        self, caller: Caller, sites: tuple[str, ...], template: Template | None
    ) -> None:
        """Bring what a set names into this site's copy, as any of it may be a moment old."""
        homes, copy = self._homes, self._copy
        if len(set(sites)) < len(sites):
            raise Invalid("A site is named twice. Nothing was done.")
        await copy.learn_of_sites(*sites)
        for name in sites:
            known_site(homes, name)
        if template is None:
            return
        await copy.find(Project, caller.project_id)
        await copy.find(User, caller.claims.user_id)
        await copy.find(Grant, caller.project_id, caller.claims.user_id)
        await copy.find(Flavor, template.flavor_id)
        try:
            await current_image(homes, copy, self._directory, caller, template.image_id)
        except NotFound as error:
            raise Invalid(f"{error} Nothing was done.") from None

    def _now_ms(self) -> int:
        return int(self._homes.runtime.clock.wall() * 1000)


def _key(set_id: str) -> tuple[str]:
    if not UUID_ID.fullmatch(set_id):
        raise not_found(ServerSet, set_id)
    return (set_id,)


def _seen_by(caller: Caller, wish: ServerSet | None, set_id: str) -> ServerSet:
    if wish is None or wish.deleted or not caller.has("reader", wish.project_id):
        raise not_found(ServerSet, set_id)
    return wish
