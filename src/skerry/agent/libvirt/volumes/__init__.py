"""A host's part in volumes (journal/design/volume-copies.md).

Each copy is a file that a storage daemon serves over TLS. The volume's front runs another daemon,
which writes to all of them, and which the guest's QEMU has as its disk. Every write is synced on
every copy before it is acknowledged. After any fault the front's daemon is killed, which pauses a
guest that uses its disk, until another has been started and the write can be sent again.
"""
