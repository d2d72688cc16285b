"""What the HTTP handlers of one site node work with."""

from dataclasses import dataclass
from functools import cached_property

from skerry.api.shown_names import ShownNames
from skerry.compute.service import Compute
from skerry.directory import Directory
from skerry.directory.dating import Dates
from skerry.identity import Identities, Tokens
from skerry.images.service import ImageData
from skerry.listing import SiteListing
from skerry.mapper import Homes
from skerry.monitoring.service import Monitoring
from skerry.networks.service import Networks
from skerry.quota import SiteQuota


@dataclass(frozen=True)
class Services:
    homes: Homes
    tokens: Tokens
    directory: Directory
    identity: Identities
    quota: SiteQuota
    listing: SiteListing
    compute: Compute
    monitoring: Monitoring
    image_data: ImageData
    networks: Networks

    @cached_property
    def dates(self) -> Dates:
        return Dates(self.homes)

    @cached_property
    def shown_names(self) -> ShownNames:
        return ShownNames(self.homes, self.networks, self.dates)
