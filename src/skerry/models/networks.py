"""What a site stores while it changes its network."""

from skerry.mapper import Record, model


@model("wanted_network", home="site", key=("site",))
class WantedNetwork(Record, kw_only=True, frozen=True):
    """No other site takes these addresses until this site's change has ended."""

    site: str
    cidr: str
