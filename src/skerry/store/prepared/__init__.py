"""Transactions that run on a copy, and that the leader only checks and orders.

A rehearsal runs the usual code on a state that may be stale, and yields a script of all that it
read and wrote. The leader replays a script only if it would have read the same. Otherwise it runs
the transaction itself, so a script can save time but never change an answer
(journal/design/prepared-writes.md).
"""
