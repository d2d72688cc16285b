"""The names by which callers still reach `steps`. It goes once they call it themselves."""

from skerry.compute.steps.rebuild import end

__all__ = ["end"]
