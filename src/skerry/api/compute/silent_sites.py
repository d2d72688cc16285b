"""An admin's list that asks every site is never short in silence: clients read that as absence."""

from skerry.api.compute.fields import switch
from skerry.api.messages import Request
from skerry.mapper.ages import some_of
from skerry.runtime.errors import Unavailable


def note_silent_sites(request: Request, silent: list[str], lacking: list[str]) -> None:
    """Refuses a list that has no rows at all for the `lacking` sites, unless its caller allows."""
    may_lack = switch(request.args.get("partial"), "partial")
    if lacking and not may_lack:
        raise Unavailable(
            f"Cannot reach {some_of(lacking)}, and no region can answer instead. Ask for one by "
            "its id or a host by its whole name, or send partial=true to list the other sites. "
            "`openstack availability zone list --compute --long` names their hosts."
        )
    request.reply_headers["Skerry-Unavailable-Sites"] = str(len(silent))
