# A region that forgot everything about a moved port could lose or revive it

**Fixed.** A region that has lost its deposits takes the moves of the latest copy of the plan that anybody has, whatever the directory
knows. It places each port and its address once, before it serves the project. The rule is in `networks/lost_moves.py`.

## The problem

Two faults needed the region restored from a backup, all its deposits lost, and a change that no copy of the directory had.

- A port that had moved, and was frozen for a second move, ended at no site. A site's word counted only for ports that were not frozen.
- A port whose move was in the backup, and which was deleted afterwards, came back. A site could add a move, but could take none away.

Both came from believing only those plans whose digest the directory had. That guards rules against a stolen site, but sites act on a
move before the directory has it. They do so only by storing a copy of the plan, so the latest copy has every move that took effect.

Three more histories then failed on the old code: a move that only the old site had heard of, a second move that only the directory
had heard of, and a port in use whose two sites went back with the region.

## Options

Only the chosen ones were built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| Count frozen ports as arrived | It mends only the first fault. |
| Each site speaks for its own ports alone | A port is lost if its old site has dropped it and its new site has yet to hear. |
| The latest copy wins | Chosen. It replaces separate rules in the merge, in both salvages of an outdated plan, and in every statement. A stolen site can show a false copy, but in this recovery it could already remove a port by claiming its address. |

The directory still serves one purpose. A site drops its copy an hour or two after its last port has gone, so an older copy may be the
latest that is left. So the directory has a mark of 8 bytes for each moved port, and the version of the last move. A port whose move is no
later than that, and which has no mark, has been deleted.

At first the directory only named the sites that had moved ports. A deleted port then came back if its site had another, and had been
restored together with the region. That was written down as a limit, but it was none, as the directory had heard of the deletion.

## A backup of the first site

Such a backup brought a deleted port back if the port's address had returned to that site. The plan now keeps the ids of its last 4,000
deleted moved ports, which adds up to 72 kB to each copy. A table at the region would have no such bound, but would need its own messages and
recovery. Dating every grant of an address would need no ids, but a wrong date would delete a live port.

## What cannot be known

A cut site deletes a moved port, and is restored before the heal. Every disk is then as if the delete had never been sent, so the port
stays. Refusing the delete would stop a cut site from serving. `tests/networks/test_forgotten_moves.py` checks that default.

It checks two more. A deletion that neither the directory nor any copy of the plan has heard of is undone in the same way. And once 4,000
later deletions have pushed a port's id out, its first site's backup brings it back if the address is at that site again. Nothing that is
stored then tells it from a port that never moved. Dropping all such ports would delete live ones.
