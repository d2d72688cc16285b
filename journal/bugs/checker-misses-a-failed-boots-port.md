# The outside check does not know that a failed boot frees a port

The bug was in `verification/record`, and not in Skerry.

**Found by** a model, tracing a run of `--profile hosts` (seed 1040118).

**How it shows.** Two reads were flagged for showing a port as free, after a launch with that port had got 202.

**Cause.** The fault had set every host of that site to fail boots, and the agent's log has all three failures. A server that cannot boot [frees its address](../../docs/reference/lifecycle.md#failures), and so its port.
The check does not count that among the ways in which a port can lose its server.

**Fix.** The port may be free from the launch on, if that site's hosts were made to fail before the server was seen to run.

**Test.** A spoiler shows that failing hosts at other sites excuse nothing.
