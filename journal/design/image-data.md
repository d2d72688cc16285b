# Where a tenant's image is kept

**Decision.** An image's file lies on the disks of the nodes of the site that took it, and of the nearest other site. Its
record in the directory names those sites, and every other site reads from the nearest copy. There is no new daemon, no
central store, and no work on the path of a plain launch.

## The problem

Only an admin could register a bootable image, by a URL on a server outside the fleet. Packer stopped at `createImage`,
and 44 of Tempest's tests failed or were skipped. The data must be on two machines before it is confirmed, and boot at
any of thousands of sites.

## Options

Only the last was built. The others were ruled out by argument, and have no numbers.

| Where the bytes go | Why not |
|---|---|
| In the replicated store | It is in memory, and its log is what launches wait for. |
| In hosts' caches, as the first sketch had it | No node can call an agent, and agents do not cross the WAN. A cache also evicts, and hosts are drained and replaced all the time. |
| On regions' nodes | Every upload and snapshot would cross the WAN before its answer, and a lost region would lose data. |
| On sites' nodes | Chosen. They already have disks, certificates and links to each other. |

## What follows from it

- **The record comes first.** An upload is written into its image's record before any byte is stored. So a file that no
  record names is rubbish, and no timer decides that. A node still asks the image's region before it removes one.
- **An image is active only once a second site has it.** At first two machines of one site were enough, and the second site
  copied the file afterwards. A test that cuts the first site's power at the 204 then lost the image. Now that site's leader
  has one node of another site fetch the file (`images/spares.py`), and the region ends no upload without that site's name.
  The record needs no new state for this, since any node keeps a file whose upload is still open. The cost is that an upload
  waits for one crossing of the WAN.
- **Only a fleet of one or two sites confirms a single copy.** The alternative was to do so whenever no other site answers.
  But a site that reaches its region and none of two other sites has met two faults, and may wait. In a fleet of two, one cut
  site would stop the other. A site that answers and has no room is never a reason. [The exception for two sites has since gone](../bugs/image-with-one-copy.md).
- **The site ends an upload, with no token.** An upload can outlast its token, and a snapshot has none. The region takes
  the word of the site that the record names, once.
- **A snapshot's step ends at the seal.** The first plan had the host wait for the region. A cut would then have kept the
  server from being stopped or rebooted.
- **Each block has its own checksum.** With only a SHA-256, a bad copy shows at the end of a long download, and nobody
  knows which copy was bad. A test rots every copy in another block, and each site still reads the image.
- **A node that lacks a file passes reads on and stores nothing.** Hosts have a cache already, and a second one would
  need its own eviction. The cost is that hosts which need a new image at once each fetch it.
- **A tenant's staging fills nodes, and not hosts.** Hosts never evict a staged image, so tenants could have filled
  their caches.
- **The header is checked in Python.** Even `qemu-img info` opens a qcow2's data file. The old check ran that command to
  learn whether there was one, which was tolerable only while admins alone gave images.

## What failed

- A connection of its own for each transfer, by `net/direct.py`, would have taken ordinary calls too: a node uses the
  newest link from any member. Transfers use the bulk links that listings have.
- Making every new image `queued`, as Glance does, would have broken each program that registers a name for fake hosts.
  A public image, or one with no format, therefore stays a name.

## Left open

A stolen site key could read any tenant's image. Closing that needed proof of a launch that outlives its token, since an
evacuation needs the image months later. [0.8.0 has that](../bugs/stolen-site-reads-images.md).
