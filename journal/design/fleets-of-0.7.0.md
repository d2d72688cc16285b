# 0.7.0 on 100, 300 and 1,000 real sites

## The questions

Nothing of 0.7.0 had run on more than one machine. A hundred sites at their peak need half of a 32-core machine, 300 do not fit on it,
and no process on it can lose its unsynced writes. So these questions needed more machines.

1. Do 300 sites keep every promise for ten minutes at the whole peak, while machines lose power in the second half? What is each refusal due to?
2. Can 1,000 sites hold a million VMs and 50,000 projects, and take the whole peak? What does each node cost there, beside its cost at 300 sites?
3. What are the launch's p99 and the fleet's cores at 100 sites, beside 0.6.0's? How far are real processes from the event model at 300 and 1,000?
