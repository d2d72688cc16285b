# The serial console

A tenant whose guest had lost its network could read its log, but could not type to it. A console has to reach the guest
from any endpoint, work in a cut, and cost nothing while nobody uses it. The options below were weighed, and only the
chosen ones were built, so there are no figures to compare.

| Question | Choice | Rejected |
|---|---|---|
| Where do the two ends meet? | In the memory of the site's leader, through ordinary calls with numbered bytes. A change of leader closes consoles. | A proxy that dials the host, as Nova's does. It needs another service and port, and no node calls an agent. |
| How does the agent hear of it? | In the exchange that it already holds open. | A poll of its own, as the log has. That would double the calls of an idle fake host. |
| What is the secret? | Random, used once, and tied to the token that asked. | A signed URL, which needs the same memory to be used only once. A stored one costs a commit and gets into backups. |
| How is the port opened? | As a pty, through libvirt's stream. | A named pipe, with the output read from the log, [was tried and undone](../bugs/console-goes-mute-with-its-log.md). A Unix socket. libvirt makes it, and the agent is not root. |
| What if the reader is slow? | The agent drops the oldest output and marks the gap. | Making the guest wait, which lets one client hold up its programs. |
| Which library? | `wsproto`, which does no I/O and hands over parts of a frame, so no message is held whole. | A library with its own server, which needs a second port. |

## What went wrong

- The endpoint did not wake its reader when a frame came, so keys waited up to 2 s for the next heartbeat. The lab's
  patient tests passed. The simulator's, which allow a fixed time, failed.
- Asking another site for a URL took more than the one round trip that the table of waits allows, as a follower sent the
  caller on to its leader. It now asks the leader itself.
- A thread of the agent first read the stream. With a console open and the agent frozen, an emulated guest that wrote
  about 300 KB a second fell to nothing until the agent woke. Each console now has a process that always reads, and drops
  what the agent does not take. It costs 17 MB. In one run on a busy machine, the guest then wrote 120 to 165 KB a second
  with a console open, whether or not the agent was frozen. libvirt's keepalive was not tried: it would end the stream only
  after a wait, and needs an event loop for all of the agent's connections.
- libvirt locks a pty with a file in `/var/lock`, which the lab's machines lacked.
- The lab's guest first started its shell at boot, and the banner replaced the log's last line, which the guide shows. It
  now waits for Enter.
