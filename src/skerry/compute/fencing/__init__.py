"""Switching a dead host off through its BMC, and evacuating the servers that ask for that.

Silence alone never fences a host. Only a BMC's word that it is off does
(journal/design/fencing.md).
"""
