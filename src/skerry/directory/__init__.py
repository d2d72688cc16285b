"""Who may do what, and the fleet's shared records: homed in regions, copied to every site."""

from skerry.directory.caller import Caller
from skerry.directory.placement import project_region
from skerry.directory.service import Directory
from skerry.directory.tokens import Tokens

__all__ = ["Caller", "Directory", "Tokens", "project_region"]
