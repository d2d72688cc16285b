# A fenced host that returned at once started a guest

**Fixed.** `disks` seed 762 lost a guest's writes. A move's target was fenced, and came back on within a second. It was still given the order to start the guest,
which ran there until the site turned the move back and erased that copy. With other timing, the guest would have run twice.

**Cause.** A fence writes off one batch of its host's steps, and left the rest to the leader's upkeep, which runs every 10 s. Until then they were still instructions.
The seed's batches held one server. Real batches are far larger, so a host would need very many steps under way.

**Rule.** A fenced host attaches only once all its steps are written off. Making the fence's command wait would not have been enough, as a host can return by itself.

**Test.** `test_a_fenced_host_that_returns_at_once_is_given_no_step`.
