# The authority stays with the operator

**Decision.** The certificate authority stays in the operator's directory. A service beside it runs while machines
enrol, and no node can admit another.

**Result.** The first node and the last host enrol in one way, and no private key crosses the network. That directory
has to be backed up. The choice was argued, not measured.

## The problem

A machine needs a certificate before it can talk to any node, and the first nodes have nobody to ask. Edge
cabinets get broken into, so no node should be able to admit another.

## Options

| option | against it |
|---|---|
| The operator makes every key and copies it out | Private keys cross the network, and all stay on one disk. |
| Region nodes sign certificates | They stand in the same cabinets, and the first ones would still need another way. |
| Signing requests carried by hand | Two trips for each of 13,000 machines. |
| A service beside the operator's directory, run while machines enrol | It has to be reachable then, and that directory has to be backed up. |

The last was chosen, by argument and not by measurement. It is one way for the first node and the last
host. The lab calls the same functions without the socket, at about 13 ms a machine.

## Details that carry a promise

- **The token holds the authority's certificate.** Checking the chain is not enough, as every node has a
  certificate from that authority, and a stolen one could collect other machines' secrets. The machine
  also requires the operator's role before it sends anything.
- **Founding is granted once.** A node that enrols again may have voted in its earlier life. If it made a
  fresh replica, it would look like a founder that never voted. So only the first enrolment creates one,
  and `node run` never does. A lost reply therefore costs a new token, and that node copies the others.
- **The API has its own authority**, on P-256. Browsers do not take Ed25519 certificates, and the default
  had to be HTTPS that works.

## A race that the install test found

Publishing read the changed groups once, and then waited for the regions to start. The token key of a
node that enrolled during that wait went out a round late, after the admin had been made. The first login
failed with "The token was not issued by this fleet". The lab cannot show this, because it enrols
everything before it starts anything. Publishing now reads each group at the moment of its write,
and repeats until nothing is left.

## An old copy of the directory

In a lab, an old copy erased a revocation from the fleet's directory in two ways: `serve` published a host's enrolment,
and `publish` sent a change that had been waiting when the copy was made. It could not reuse a site's number, which the
directory refuses.

| option | outcome |
|---|---|
| Refuse when a command starts, if the fleet's version of a group is higher | Not enough. `serve` has to start while no node answers, and a change that it then makes takes a higher version from the clock. |
| Refuse to start unless a node answers | A new fleet has none. |
| Ask the fleet before each enrolment | Each machine of a new fleet could wait for a timeout. |
| Keep each group's versions since it was last published, and refuse a later one that is not among them | Chosen. Commands check when they start, and publishing checks each group in the edit that overwrites it. |
| Have publishing read the whole map from each region first | Built first. At 300 sites that is 190 kB, which a lossy link may not carry within the timeout. The lab gives an operator no WAN, so no test would have shown it. |

A copy whose waiting changes are exactly the fleet's map is accepted, as it has missed no change. If it was made before
the fleet first ran, it also makes the first admin again, should that user have been deleted.

## Spreadsheets

Of 66 rewritten forms of the example inventory, 34 gave the same fleet, 32 were refused, and none was
misread. One of the refusals was of an ordinary form, numbers such as `5.9E+05`. It stays, because a
spreadsheet writes that after rounding. Others were names outside ASCII, which go into certificates, unit
names and URLs.
