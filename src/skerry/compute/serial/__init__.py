"""Serial consoles: a client's endpoint and a guest's agent meet at the leader of the guest's site.

Nothing of a console is stored, so a change of leader ends it (journal/design/serial-console.md).
"""
