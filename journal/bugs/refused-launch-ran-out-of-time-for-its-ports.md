# A refused launch ran out of time to send its ports back

**Found by** a model, testing [the return of ports](port-ties-a-launch-to-its-site.md) on real processes. No release had it.

**How it showed.** A launch with six ports took 3.5 s to get its 409, and one with a single port 1 s. In the simulator, with eight ports and round trips of 200 ms, the last port stayed at the full site.

**Cause.** The ports came together, but went back one after another, within the request's time.

**Fix.** They go back together. Each still moves by itself, so one that another launch has taken holds up no other.

**Test.** `test_every_port_of_a_refused_launch_goes_back_over_slow_links` in `tests/networks/test_launch_ports.py`.
