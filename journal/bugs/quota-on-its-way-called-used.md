# A floating address got 409 with quota free

**Fixed.** A site refuses a port or floating address for quota only when the sites' own counts, read twice, add up to the limit. A recalled allowance goes straight to the site that asked.
`test_clients_that_together_keep_within_the_limit_are_never_refused` failed before, for one of four seeds.

## How we knew

A recorded run (hosts, 732478) had two addresses in use and a third being made, under a limit of four. A fourth request got 409.

The site had asked every other for its idle allowance, none had any, and the region still had nothing free. It took that as proof. But an allowance can be in neither place.
The likeliest history is that a site had just given two back for the third request, and the region had not yet heard.

## Options

| Option | Why not, or why |
|---|---|
| Answer a recall only once the region knows of every return | It closes this gap, but the verdict would still rest on nobody having anything idle, at different moments. |
| Refuse only if the region's books are the same before and after the recall | A site can delete one address while another makes one, and the books show neither. |
| Read each site's count of use and of deletions twice | Equal readings show what was in use at one moment between them, wherever the allowances are. Chosen. |

A second reading would have added round trips to every 409. So a recall now carries the region's record of the site, and a site that agrees with it does not ask the region.

## Two more findings of those runs

**A 503 after 7 s with no fault** (all kinds, 581686). Five sites raced at the limit, and two later requests succeeded while this one recalled in vain. A returned allowance went to
whichever site asked the region next. Now the region grants it to the recalling site in the same transaction, and that site keeps it for 0.4 s. The logs fit that cause, but
do not prove it, and no simulated test gave this 503.

**A 409 that was not about quota** (region restores, 598937). A port named a group that was "being deleted", and that deletion then failed, as a site was cut. The checker took every 409 to mean quota.
But the answer was still wrong, as it reported an outcome that was not decided. Such a request now waits, and gets 503 if the deletion stays undecided.

## Wrong guesses

Four scripted races in a fleet of one region all passed on the old code, with even and uneven distances. There, a site's answer and its return to the region probably share one ordered connection.
Random clients in two regions showed the fault.
