"""The names by which callers still reach `steps`. It goes once they call it themselves."""

from skerry.compute.steps.confirm import found_with
from skerry.compute.steps.stage import in_error, is_awaited

__all__ = ["found_with", "in_error", "is_awaited"]
