# A moved guest was not announced to its site's switches

After a drain in a lab with real guests, a guest that sends nothing at boot was out of reach for 25 s. The site's bridge
still had the guest's MAC on the port of its former host. A guest that sends any packet is reached.

**Fix.** The guard sends a frame from the guest's MAC when it plugs the guest in, and corrects its own bridge's entry.
`tests/agent/guard/test_moved_guests.py` checks that with a real guard and no QEMU.
