"""What a launch needs of a site's hosts. The launch and the search for room both take it from here,
so that a site says it has room exactly when it would take the launch."""

from typing import Protocol

from skerry.compute.launching.drivers import RunsOn, has_real_hosts
from skerry.compute.launching.placement import Need
from skerry.mapper import Reader
from skerry.models.servers import GroupRule, ServerFlavor


class Wanted(Protocol):
    """A launch, or the question that its search puts to other sites."""

    @property
    def flavor(self) -> ServerFlavor: ...

    @property
    def group(self) -> GroupRule | None: ...

    @property
    def runs_on(self) -> RunsOn: ...

    @property
    def has_stored_image(self) -> bool: ...


def need_of(site: Reader, project_id: str, wanted: Wanted, named_host: str | None = None) -> Need:
    is_pretended = wanted.has_stored_image and not has_real_hosts(site)
    runs_on: RunsOn = "" if is_pretended else wanted.runs_on
    return Need(wanted.flavor, wanted.group, named_host, runs_on=runs_on, kept_for=project_id)
