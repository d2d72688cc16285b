# A restored site showed ports that had left, and denied ports that existed

**Fixed.** Until a project's region has answered, a site that has gone back neither shows, changes nor denies a port that the region may
know better. The rule is in `networks/doubts.py`, and `tests/networks/test_doubted_ports.py` has the histories.

## The problem

A change of a free port that could move was refused, but a read was not. At a site that was restored and had not heard from the region:

- A port that had moved away was shown as the backup had it, either free or at a server that had since been deleted.
- A port that had moved away and was newer than the backup got 404.
- A deleted port was shown, though another site's port had its address.

Reads, edits and launches each had their own test of a port, and the three differed.

## Options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Treat such ports as frozen | A list with `freshness=true` keeps a frozen port from a site's first answer. It also does nothing for a port that the site lacks. |
| Believe a port that a server has | That server may itself have come back from the backup, with no host in reach that remembers its deletion. |
| Refuse every port of the project | A cut site could not serve the ports on its own network, or those that were made with their servers. Neither sort moves. |
| One test for a port that is there, and one for a port that is not | Chosen. The second uses the directory's list of the sites that a moved port has left or reached. |

An admin's request may mean any project. So the site notes when it has heard of them all, as the resource `moved ports`, and reads no list of
projects after that. `skerry doctor` names the regions that it still awaits.
