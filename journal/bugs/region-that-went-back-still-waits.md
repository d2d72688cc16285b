# A region that went back in time can still wait for one absent group

**Open.** Four cases refuse changes for as long as one site or region stays away. None gives a wrong answer. Each has a test that is expected to fail, in
`tests/operations/test_waits_after_going_back.py`. [Moving homes](../design/moving-homes.md) mends none of them, though it gives the operator a way out of the third.

| Case | Cause | What would mend it (not tried) |
|---|---|---|
| All its nodes reboot, and one is at a cut site | Two rebooted replicas cannot tell that their disks are current, and wait for the third. | A region already treats a joint reboot as a loss, and takes everything back from other groups. So a majority could accept that loss by itself, as a vouch does. |
| It is restored, and only the operator reaches one node | Restored replicas start once all have met. The command gives up with exit code 1. | The same. |
| It reboots while another region is down | Any one other region's copy confirms a change of the directory, so the search asks them all. | Name the few regions that may confirm, as a region names its trustees. |
| It loses power together with two trustees, and a site stays dead | Trustees drop their copies after a power cut, so it recounts at every site. | Keep a copy whose site's hosts show that its disks did not go back. With no such witness, [it is a limit](../../docs/guarantees.md#other-limits). |

[One recorded run](../design/check-of-0.7.0.md#findings-that-are-not-yet-traced) had 168 such refusals. By their messages, 161 were the first case, and five more were launches that lacked quota at the same times.
The last two came 2 s after the cut had healed, while the region was asking the sites for their keys.
