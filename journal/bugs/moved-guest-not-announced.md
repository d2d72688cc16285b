# A moved guest was not announced to its site's switches

This is open, and no fix has been tried.

After a drain in a lab with real guests, a guest that sends nothing at boot was out of reach for 25 s. The site's bridge
still had the guest's MAC on the port of its former host. A guest that sends any packet is reached.

The likely fix has the guard send a frame from the guest's MAC when it plugs the guest in.
`tests/agent/guard/test_moved_guests.py` shows the fault with a real guard and no QEMU.
