# A site with fast clocks refuses its own tokens once all its nodes restart

*Fixed, and superseded, by [counted time](../design/counted-time.md).*

**Found by** a model, checking a record of clients' requests on real processes.

**How it showed.** A site whose clocks were 14 hours fast answered 401, "expired", to good tokens just after all its nodes restarted.
In the simulator that lasted under 0.2 s at a connected site. At a cut one it lasted for all six minutes of the cut, and ended with the heal. A new login at the cut site worked.

**Cause.** A fast signer [dates a token by the fleet's time](revoked-token-returns-after-clock-jump.md), and a checking node allows for its own lead over that time.
A restarted node learns the time from its neighbours or an index. With neither, `clock_lead.ahead_s` is 0, so tokens end early by the whole lead.

**Still open.** No fix was tried. The disk gives only the earliest that the time can be. An allowance from that, or from a saved lead,
would prolong tokens at a site whose clocks were put right while it was off. Refusing is the safe side, and a new login mends it.

**Test.** An expected failure, `test_a_cut_site_that_is_ahead_accepts_its_tokens_after_a_restart` in `tests/directory/test_wrong_dates.py`.
