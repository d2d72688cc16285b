# A rebuild accepted a host that a launch would refuse

**Found by** a model, reading the code, and then shown in the simulator.

**How it showed.** A rebuild got 202 on a host with no `bridge`. It also got 202 on a fake host, if its image had data
but had not reached the site.

**Cause.** It had a test of its own for the host, and guessed from its home's copy whether the image had data.

**Fix.** It asks `drivers.can_run`, as a launch does, and the endpoint sends what it read of the image.

**Cost.** A request that enters at a node of 0.5.0 is still judged by the guess.

**Tests.** The third and fourth of `tests/compute/test_real_disks_and_images.py`.
