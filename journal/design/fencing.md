# Fencing with nobody on site

**Decision.** A site's leader switches a host off through its BMC once the host has been silent for 60 s and no node at
the site can reach it. Only the fence agent's word that the host is off fences it. Servers with `HA_Enabled=True` are then
evacuated. Against mock BMCs, they [ran elsewhere 67 to 82 s after the death](sick-hosts.md#figures).

## The problem

A silent host may still run its guests, so its deletes and its servers waited for a person. With 12,000 hosts and no
staff at the sites, some host dies about every day.

## What counts as proof

| Option | Verdict |
|---|---|
| Silence for long enough | It proves nothing. A guest would run twice whenever a cable was pulled. |
| A lease, with a watchdog that resets a host whose lease has ended | Not built. A site that lost its majority would reset every host, and guests must outlive their control plane. |
| A client for IPMI and Redfish inside the node | Not built. Debian's fence-agents already handle the vendors' differences, and wait for the power to go. |
| The exit code of `fence_ipmilan` or `fence_redfish` | Chosen. |

## Who looks for the host

An agent that has crashed leaves sound guests behind, and switching those off would lose their disks. So the site's nodes,
and any region's node that stands there, each try a TCP port of the host. One answer, even a refusal, stops the fence, as
does a node that runs on that address itself. At least two must have tried.

Other hosts' agents could have looked instead. But an agent only ever speaks first, so that needs another kind of poll,
and a site of three hosts has no more agents than nodes.

A firewall that drops that port would leave silence as the only sign. So the probe and the BMC are checked while the host
is up, when they are set and then every hour, and a host whose check has failed is not fenced.

## The caps

- Two hosts an hour. Each is stored, and a new leader counts it for a whole hour from when it first sees it. The BMC is
  asked for its status first, so a host that has lost its mains, and its BMC with them, uses up nothing.
- None while more than two hosts, or more than half, are silent, and for ten minutes afterwards. Without that delay, the
  slowest host to boot after a power cut would be switched off. Counting only hosts that fell silent lately was rejected,
  as a broken switch would then cost a site two hosts every hour. The delay is [stored, and also follows any time without a leader](../bugs/slow-host-switched-off.md).
- None that is disabled or empty, or that a restored site has not heard. A backup's BMC may since be another machine's.
- None whose fence was lifted, until it has been up. It would otherwise be switched off again while it boots.

An evacuation that lacks room is tried again every 5 s, but only until the host is heard again. From then on it may be
running its guests, and the BMC's word is out of date.

At first each member of an affinity group was evacuated on its own word. The fence could then be lifted only by giving
up the disks of the members that had not asked, as their group had moved. Such a group now stays whole.

## What the agents' source showed

- An agent strips the ends of each input line, and one pair of quotes. Every value is therefore sent in quotes.
- Exit code 2 means both "the host is off" and "wrong arguments", so the printed status is read too.
- With no `systems_uri`, `fence_redfish` takes a chassis's last system. Skerry requires that option.
- Some options run programs or write files, so only a short list is accepted, and only from an operator's certificate.

## What the simulator found

A host that came back after a failed fence was still shown as `fence_failed` for 30 s, in 2 of the first 30 seeds. It is
now checked as soon as it is heard.
