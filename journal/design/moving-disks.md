# Moving images and disks

The hosts of a site fetch images and disks straight from each other, over the fleet's mutual TLS. The receiver pulls,
and the sender changes nothing. One routine resumes and checks every copy, whether it comes from a neighbour or from the
web. A cut site now boots its whole reserve from one host's image, and a drain empties a real host.

| On loopback, one run each, on a shared 32-core machine under other load | Time |
|---|---|
| `skerry image stage` of 1,022 MB to three hosts, with one fetch from the source | 8.1 s |
| The same with 32 MB, which is mostly two waits for the agents' reports | 4.5 s |
| `skerry host drain` of one emulated guest with 900 MB on its disk, from its shutdown to the confirmation | 13 s |

None of this is on the path of a launch with the fake driver. No real network was measured.

## The problem

A cut site with a reserve for six launches booted none, since only one of its twelve hosts had the image. A drain moved
nothing, and a guest on a dead host could not be brought back.

## How the bytes travel

These were compared by reading, and only the last was built.

| Option | Outcome |
|---|---|
| Through the site's nodes, as consoles do | No host would listen. But gigabytes would cross the one core that commits every launch. |
| libvirt's own migration, or NBD | It needs a second set of certificates, and does nothing for images. |
| HTTPS between hosts | It would be a second server, with its own handling of identities, revocation and key rotation. |
| The fleet's own calls, a megabyte each | Chosen. It needed a caller for an address that is in no fleet map, and two methods. |

A fixed port would suit firewalls, but agents that share a machine would clash. So the default is any port, which the
agent tells its site. The receiver asks the site again at each try, since a sender that restarts has another.

The sender sums its disk before the copy, which costs one more read of it. In return a disk is fetched exactly as an
image is, by its checksum, and the receiver sums what really lies on its own disk.

## Surviving a kill

The life cycle already stopped a guest before it started elsewhere, and kept the source until the confirmation. One case
was new. A launch writes its record last, and a start removes whatever has no record. For an arrival, that would erase
all that the guest wrote while its agent was dead. So an arrival is recorded as stopped before it starts.

A partial disk is dropped when its receiver restarts. Keeping it would need a rule for when nobody wants it any more.

## Staging

Keeping an image on one host would lose it with that host, in the very cut that it was staged for. So every host keeps
it. The host that crosses the WAN is always the first by name that has room, because choosing by failures would throw
away a partial download at each break of the link.

Launches do not wait for a neighbour's download, so a burst of them with a new image may fetch it once for each host.
Preventing that needs a lease at the site, and staging already covers the planned case.

## Wrong guesses

- Callers shared one download for each checksum, so an image with a good location inherited the failure of another with
  the same data. They now take turns at one partial file. That also ends a download with its last caller, and needs no
  task of its own.
- A removal that failed while libvirt was down backed off, and the watch for restarted machines could then have started
  the evacuated guest. A guest that is to be removed is now never started.
