"""Flavors and images: what a tenant can launch."""

from collections.abc import Awaitable, Callable
from itertools import chain
from typing import Any, TypeVar

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.placement import UUID_ID, uuid_beside
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import LocalIndex, resumable
from skerry.models.directory import Flavor, Image
from skerry.runtime.errors import Conflict, Forbidden, Invalid

T = TypeVar("T")
Listed = TypeVar("Listed", Flavor, Image)

_SHARED = ("public", "community")


class Flavors:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor

    async def get(self, caller: Caller, flavor_id: str) -> Flavor:
        """A flavor that the caller may launch."""
        flavor = _at_hand(self._copy, Flavor, flavor_id)
        if flavor and not flavor.deleted and _may_use(caller, flavor):
            return flavor

        async def look() -> Flavor:
            flavor = await self._copy.find(Flavor, flavor_id)
            if flavor is None or flavor.deleted or not _may_use(caller, flavor):
                raise not_found(Flavor, flavor_id)
            return flavor

        return await self.without_false_404(flavor_id, look)

    async def without_false_404(self, id_or_name: str, look: Callable[[], Awaitable[T]]) -> T:
        """Clients try a name as an id first, and need a plain 404 even from a cut-off site."""
        if (named := self._copy.named(Flavor, id_or_name)) and named.id != id_or_name:
            return await look()
        return await self._copy.without_false_404(Flavor, (id_or_name,), look)

    async def show(self, caller: Caller, id_or_name: str) -> Flavor:
        """Like `get`, but it finds a deleted flavor, and takes a known name for no id.

        Its NotFound stands only through `without_false_404`.
        """
        flavor = self._copy.local.get(Flavor, id_or_name)
        if flavor is None and self._copy.named(Flavor, id_or_name) is None:
            flavor = await self._copy.find(Flavor, id_or_name)
        if flavor is None or not _may_use(caller, flavor):
            raise not_found(Flavor, id_or_name)
        return flavor

    async def all(self, caller: Caller) -> list[Flavor]:
        """Those that the caller may launch, by id."""
        flavors = resumable(self._copy.local.query(Flavor))
        steps = (f if not f.deleted and _may_use(caller, f) else None for f in flavors)
        return await self._homes.runtime.long_work.collect(caller.project_id, steps)

    async def create(self, caller: Caller, flavor: Flavor) -> Flavor:
        """An empty id is replaced by a fresh one. A deleted flavor's id may be used again."""
        if not flavor.id:
            fresh = replace(flavor, id=uuid_beside(self._homes, flavor.name))
            return await self._editor.create(caller.token, fresh)

        def add(old: Flavor | None) -> Flavor:
            if old is not None and not old.deleted:
                raise Conflict(f"A flavor with the id {flavor.id!r} already exists.")
            return flavor

        created = await self._editor.edit(caller.token, Flavor, (flavor.id,), add)
        assert created is not None
        return created

    async def update(
        self,
        caller: Caller,
        flavor_id: str,
        change: Callable[[Flavor], Flavor],
    ) -> Flavor:
        """`change` is given the home's current record. It may raise, and may run again."""

        def change_live(flavor: Flavor) -> Flavor:
            if flavor.deleted:
                raise not_found(Flavor, flavor_id)
            return change(flavor)

        caller.require("admin")
        return await self._editor.update(caller.token, Flavor, (flavor_id,), change_live)

    async def delete(self, caller: Caller, flavor_id: str) -> None:
        await self.update(caller, flavor_id, lambda flavor: replace(flavor, deleted=True))


class Images:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor
        self._shared = LocalIndex(
            homes, Image, lambda image: image.visibility if image.visibility in _SHARED else None
        )

    async def get(self, caller: Caller, image_id: str) -> Image:
        if (image := _at_hand(self._copy, Image, image_id)) and _may_see(caller, image):
            return image
        return await self.part(caller, image_id, lambda image: image)

    async def part(self, caller: Caller, image_id: str, pick: Callable[[Image], T]) -> T:
        """`pick` may raise NotFound, and may run again."""

        async def look() -> T:
            is_id = UUID_ID.fullmatch(image_id) or self._copy.local.row(Image, image_id)
            image = await self._copy.find(Image, image_id) if is_id else None
            return pick(_seen_by(caller, image, image_id))

        return await self._copy.without_false_404(Image, (image_id,), look)

    async def page(
        self,
        caller: Caller,
        is_wanted: Callable[[Image], bool],
        place_of: Callable[[Image], tuple[Any, ...]],
        marker: str | None,
        size: int,
        with_community: bool = False,
    ) -> list[Image]:
        """The first wanted ones after the marker, of those that the caller may see.

        Without `with_community`, even an admin gets no community image of another project.
        """
        local, after = self._copy.local, None
        if marker is not None:
            if (last := local.get(Image, marker)) is None or not _may_see(caller, last):
                raise Invalid("The marker is not an image that you can see.")
            after = place_of(last)
        images = resumable(local.query(Image))
        if not caller.is_admin:
            shared = [await self._shared.find(each) for each in _SHARED[: 1 + with_community]]
            shown = (local.get(Image, image.id) for image in chain(*shared))
            others = (image for image in shown if image and image.owner != caller.project_id)
            images = chain(resumable(local.query(Image).where(owner=caller.project_id)), others)
        seen: set[str] = set()

        def on_page(image: Image) -> Image | None:
            if image.id in seen or not (_may_see(caller, image) and is_wanted(image)):
                return None
            is_own = image.owner == caller.project_id
            if image.visibility == "community" and not (is_own or with_community):
                return None
            seen.add(image.id)
            return image if after is None or place_of(image) > after else None

        long_work = self._homes.runtime.long_work
        return await long_work.sorted(caller.project_id, map(on_page, images), place_of, size)

    async def create(self, caller: Caller, image: Image) -> Image:
        """An empty id is replaced by a fresh one; only an admin may choose one."""
        if image.id and not caller.is_admin:
            raise Forbidden("Only an admin may choose an image's id.")
        now_ms = self._now_ms()
        image_id = image.id or uuid_beside(self._homes, image.owner)
        fresh = replace(image, id=image_id, created_at=now_ms, updated_at=now_ms)
        return await self._editor.create(caller.token, fresh)

    async def update(
        self,
        caller: Caller,
        image_id: str,
        change: Callable[[Image], Image],
    ) -> Image:
        def change_seen(image: Image) -> Image:
            return replace(change(_seen_by(caller, image, image_id)), updated_at=self._now_ms())

        return await self._editor.update(caller.token, Image, (image_id,), change_seen)

    async def delete(self, caller: Caller, image_id: str) -> None:
        def check(image: Image) -> None:
            if _seen_by(caller, image, image_id).protected:
                raise Forbidden("The image is protected. Clear that flag to delete it.")

        await self._editor.delete(caller.token, Image, (image_id,), check)

    def _now_ms(self) -> int:
        return int(self._homes.runtime.clock.wall() * 1000)


def is_flavor_for(project_id: str, flavor: Flavor) -> bool:
    return flavor.is_public or project_id in flavor.access


def is_shared(image: Image) -> bool:
    return image.visibility in _SHARED


def is_image_for(project_id: str, image: Image) -> bool:
    return is_shared(image) or image.owner == project_id


def _at_hand(copy: Copy, kind: type[Listed], key: str) -> Listed | None:
    """The usual case of `Copy.find`, which every launch meets twice. None decides nothing."""
    return copy.current(copy.local.get(kind, key)) if copy.standing.is_level() else None


def _may_use(caller: Caller, flavor: Flavor) -> bool:
    return caller.is_admin or is_flavor_for(caller.project_id, flavor)


def _may_see(caller: Caller, image: Image) -> bool:
    return is_shared(image) or caller.has("reader", image.owner)


def _seen_by(caller: Caller, image: Image | None, image_id: str) -> Image:
    if image is None or not _may_see(caller, image):
        raise not_found(Image, image_id)
    return image
