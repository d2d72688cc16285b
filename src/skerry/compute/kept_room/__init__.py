"""Hosts' room that a reserve keeps for its project (journal/design/nearness-and-room.md).

An empty place is taken out of one host's capacity. So every launch, move and resize respects it
with no rule of its own.
"""
