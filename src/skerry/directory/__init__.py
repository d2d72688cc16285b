"""The fleet's shared records: homed in regions, copied to every site."""

from skerry.directory.caller import Caller
from skerry.directory.placement import project_region
from skerry.directory.service import Directory

__all__ = ["Caller", "Directory", "project_region"]
