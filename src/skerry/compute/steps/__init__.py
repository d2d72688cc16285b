"""A server's steps: one file for each kind, with its stages and a table of what follows each.

Room and quota are taken before an instruction is given, and freed only on a report that the guest
is gone or smaller, or because its host is fenced. So the books never show less than what runs.

Of two copies of a disk, one is erased only after the host of the other has reported that it has it.

Each function takes a server and returns its next state, and `engine.save` writes that once.
"""
