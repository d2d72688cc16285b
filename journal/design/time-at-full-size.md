# Where the time goes at full size

## Questions for many machines

One machine of 32 cores carries a third of the peak at most, and a giant's collapse needs hundreds of sites that all ask one centre.

1. Does the project's own bench, with a giant at 9% spare, show on 300 real sites the tail that [an outside load found](time-at-full-size-0.8.0.md)?
2. With that tenant set aside, what do the slowest launches wait for?
3. Do pools and the cheaper writes cure it on real processes?

The smallest cluster that answers these has about 50 machines of 8 cores, as the fleet needs about 90 cores and room for its bursts.
