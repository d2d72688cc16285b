"""Everything that a process takes from outside itself, so that a simulator can stand in."""

from skerry.runtime.process import Clock, Runtime, real_runtime

__all__ = ["Clock", "Runtime", "real_runtime"]
