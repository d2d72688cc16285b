# Calls got 503 long after a cut had healed

**Found by** a model, testing quotas on real processes.

**How it showed.** Three of six sites were cut for 8 s. Forty seconds after the heal, 7 to 18 of 90 forwarded launches got 503
within 0.3 s, some blaming a healthy site.

**Cause.** A deadline crosses a link as a count of the receiver's time, which the sender took as 0 when the link opened and first
heard after 120 s. A dial that spanned the cut had begun 7 s earlier, so the first call lost 7 of its 8 s. A count that was held up
on its way replaced a better one, with the same effect.

**Fix.** `net/link_clock.py`. An end tells its count at once if its handshake was slow, and again if a probe was. The hearer keeps
the higher bound.

**Cost.** One small frame in those cases. A node of 0.5.0 does not tell early, so a call to it can still lose that time.

**Tests.** `tests/net/test_link_clock.py`.
