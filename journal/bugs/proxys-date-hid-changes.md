# A proxy's date hid changes from a poller

**Found by** a model, testing behind nginx on real processes.

**How it showed.** nginx ran with a clock 60 s ahead. A poller took its time from a reply's `Date`, as the manual says, and its next poll lacked a new server.

**Cause.** A node checks a listing's `Date` against the fleet's clocks, but nginx replaces that header by default. The manual allowed a proxy, and did not say what one must pass on.

**Fix.** The reference says so, and gives nginx's setting. With that setting the poll had the server. A node cannot see what a proxy does to its replies, so no code changed.

**Test.** None, as only the manual changed.
