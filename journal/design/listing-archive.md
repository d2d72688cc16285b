# Keeping a cut site's rows across a restart of the index

**Decision.** An index node saves a site's rows when it passes the bound, and one site a second otherwise
([how soon](../bugs/named-sites-rows-missing.md)). It reads a file back only for a site that nobody supplied in 10 s.

**Result.** A cut site's servers stay listed after an index restarts, with an age that is never too small. The cost of
the saves was not measured at 300 sites.

The index lived only in memory, and a restarted node took a cut site's rows from a peer. With no
peer to ask it listed that site with no rows, and Ansible answers an absent server with a twin.
We had written this down as a limit that needs every index node to restart. Two of twenty chaos
runs (seeds 7101 and 7115) showed listings with such rows missing, and the logs of 7115 show an
easier way there: one index node restarts at the cut site itself.

| option | why not |
|---|---|
| Keep the index in the region's store | Every change in the fleet would be a WAN commit in every region. |
| Refuse to list until every site is heard | One dead site would end all listings after a restart. |
| Save a site only once it passes the bound | A power cut gives no such warning. |
| That, and the own region's sites on a timer | The first version. It leaves out the other regions' rows in the case above. |

So each node saves a site when it passes the bound, and one site a second otherwise. It reads a file
back only for a site that nobody supplied in 10 s. The digest that guards every update guards the
file too.

The age was the hard part. A monotonic clock does not span a reboot, and a wall clock that was set
back would understate it. Such rows report ten years: ugly, but never too small, and any live copy
outranks them under the rule that was already there.

The cost of the saves has not been measured at 300 sites.
