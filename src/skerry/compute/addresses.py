"""The name by which a caller still reaches `attachments`. It goes once that calls it itself."""

from skerry.compute.attachments.addresses.network import network_of

__all__ = ["network_of"]
