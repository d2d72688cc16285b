# Real guests

[Keeping guests apart](isolation.md) supersedes the session daemon, except where NICs lead nowhere.

Guests run under a libvirt session daemon with its own unit, and every step is safe to repeat after a kill. How their
images and disks travel is in [Moving images and disks](moving-disks.md), which replaces this entry's one daemon for each
of a lab's sites.

## The problem

Tried as an operator would try it, Skerry's first fault was that it ran no VM. The fake driver takes each
instruction in one step. A real one takes seconds, can be killed in the middle, has a disk that cannot be made
again, and changes by itself.

## Which libvirt

| Option | Outcome |
|---|---|
| `qemu:///system` | Rejected on reading. QEMU runs as another user, who cannot enter the agent's private directory, and root rotates the console's log, which the agent then cannot read. Labs would share one daemon. |
| `qemu:///embed` | Rejected on reading. Killing the agent would kill libvirt in the middle of its own work. |
| A session daemon that the client starts | Rejected. It would be in the agent's control group, so guests would end with each restart. The driver turns that start off. |
| A session daemon with its own unit | Chosen. |

The lab runs one for each site, in user and process namespaces. So root gets a session too, no guest can outlive
its lab, and killing the daemon is a faithful power cut.

## Whether KVM works

On the development machine `/dev/kvm` opens and libvirt offers KVM, so neither is evidence. The next guess was to
see whether the BIOS runs. It does, up to the boot sector; QEMU then stopped with a register dump at an `iret` in
SYSLINUX's protected mode. The probe is therefore a 55-byte boot sector that does just that and writes to the
serial port. It passes under emulation and fails under that KVM. It has not been run on a KVM that works, and a
KVM that is broken in another way could pass it.

## Surviving a kill

A log of intentions was considered, and is not needed: the site sends an unreported instruction again. So a
guest's record is written last, each step can be repeated, and what has no record is removed at the start. The
tests do not race for the moment. A FIFO in the place of the record holds a launch after QEMU has started, and a
stopped QEMU holds a delete.

A thread cannot be cancelled, so a delete could have found no guest just before a cancelled launch made one. The
agent now waits for the driver to settle before it looks.

A guest that stops by itself needs no new message. The agent ends its session, and the next one compares every
guest, as it does after a restore. libvirt's own autostart is not used, because a fenced host would boot guests
that have been deleted before it heard so.

## Resize

Shrinking a grown disk on a revert would cut off whatever the guest had put there. Growing it only at the
confirmation needs an instruction that a resize on one host does not have. An overlay for each resize makes a
chain that only grows. An internal qcow2 snapshot restores both contents and size, at the price of space that no
claim counts until the guest next stops.

## Who may set a location

Hosts fetch from inside a site's network, and hand what they get to `qemu-img`. So only an admin may, and the
image's home enforces it. A list of allowed prefixes for tenants would have to cope with redirects, and nobody has
asked for it. Plain properties would have needed no change to the record, but a tenant could have set them before
the upgrade. They are fields, which old records cannot have.

## Hosts that cannot run a guest

A fake host took real images, and a host with no bridge gave out addresses that had no NIC. A warning would have left
both as the default, and a refusal by the driver would have cost up to three failed boots. So placement asks for the
kind of host, from a field that the launch already carries past its image. A launch of an image with no data tests one
empty string. The lab's guests still need addresses and must have no way out, which `unplugged` gives them. libvirt's
`user` interface would have been a route off the machine.

A host whose daemon is dead keeps its session and is marked down. Ending the session would have left the launches that
were already placed there waiting. The daemon is asked over a connection and a thread of their own, so that slow jobs do
not pass for its death.

## Wrong guesses

- Removing a domain's saved memory fails when there is none.
- The guest's first input device is not its power button, so the first soft reboots waited out their whole time.
- Debian's cloud kernel reports a panic only with the `pvpanic-mmio` module. An image without it hangs, and stays `ACTIVE`.

cloud-init 22.4.2's own reader was run once on the files of a config drive, and gave the expected hostname, key,
user data and static address. No test boots cloud-init itself.
