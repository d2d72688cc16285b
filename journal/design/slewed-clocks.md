# Ages on a clock that a time daemon slews

**Decision.** Ages are measured on `CLOCK_MONOTONIC_RAW`, plus time suspended. A round trip that contradicts a bound
replaces it.

**Result.** A time daemon can no longer make an age too small. A reading takes three clock reads in place of one.

## The problem

Ages were measured on `CLOCK_BOOTTIME`, allowing 0.2% between two machines, which is right for the kernel's own NTP discipline. chrony
slews by up to 8.3% by default, and that clock with it. `PeerClock` then made it worse: it kept whichever of two bounds was tighter, and a
false bound is always the tighter one, so the error grew for as long as the slew lasted. An outside simulation listed a server as ACTIVE
with an age of 4.5 s, 24.5 s after its deletion. Our own simulator drew its clock rates from the product's constant, so it could not disagree.

## Options

| option | verdict |
|---|---|
| Allow 18% between any two clocks | A peer's clock is read every 5 s, so each of two hops would add up to 0.9 s. By that arithmetic the p99 age goes from 1.3 s to about 3. |
| The same, reading clocks every round | Still adds about 0.4 s, and multiplies an idle site's traffic. |
| Estimate each peer's rate | An estimate is no bound, and two round trips of 250 ms in 5 s bound it only to 5%. |
| **`CLOCK_MONOTONIC_RAW`, plus time suspended** | Chosen. No daemon touches it, so 0.2% is generous again. It takes three clock reads in place of one. |

A hypervisor can still give a guest a bad clock. So a round trip that contradicts the bound now replaces it, and that pair of clocks is
allowed 20% from then on. Until the first contradiction, such a clock can understate an age by its error over about five seconds.
