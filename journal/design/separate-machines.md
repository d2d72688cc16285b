# Power cuts and a first install, on separate machines

**Decision.** Power cuts and the manual's install are tried on separate machines, beside a build without the log's sync.

**Result.** 31 power cuts lost nothing in 52,695 checks, where that build failed 1,107 of 13,621. The install showed seven
faults. No process has run under its systemd unit.

## The problem

A killed process loses no page cache, so no test on one machine can tell a synced write from one that is
not. And the lab enrols its processes by calling functions, so nobody had followed the manual.

Both were tried on ten separate virtual machines (8 cores each, AMD EPYC, ext4, Python 3.11): nine for
three sites of three replicas, and one for the operator and the load. A power cut there kills every
process and drops the unsynced writes of the data disk. It does not reboot the kernel, so the boot mark was
removed before each start. It tears no block; only the simulator does that.

## Power cuts

```sh
skerry lab create --sites 3 --hosts 40 --host-size 64,262144,1000 --loss 1 --machines ...
skerry lab chaos --watch --seed 8101 --seconds 300 --load 2    # on the tenth machine
```

At `d8c34d6`, machines lost power 31 times in five minutes: each whole site, each machine alone, two of
three at two sites, and then all nine. The machines of one cut went about 0.4 s apart, and stayed off for
7 to 12 s. Thirteen of the 31 led their site when last asked, a second or two before. The region's three
nodes shared the first site's machines.

A second lab ran beside it, on the same machines and disks, with the same seed. Its copy of Skerry lacked
the log's `O_DSYNC` and `fdatasync`. Its load ended after 110 s, which covered the three cuts of whole sites.

| | as built | without the log's sync |
|---|---|---|
| Calls | 267,274 | 118,434 |
| *nothing acknowledged is lost*: broken, of checked | **0** of 52,695 | **1,107** of 13,621 |
| Violations of any check | 0 | 132,800, nearly all of them rows missing from listings |
| Afterwards | Every quota and host filled again. | One site had no data on any replica, and refused to serve. |

From a machine's start until `lab up` saw it serve and list every site took 0.9 to 5.0 s. Nobody had to
vouch, since every replica came back.

What this does not show:

- With `--watch`, failures are counted and not judged. 50,066 calls found no listener, 4,192 got 503,
  53 got 504 and 2,482 got no answer. The 446 that took over 10 s all ran into the client's own timeout,
  sent within seconds of their node's power cut.
- The hypervisors' records were on other machines and were not checked. Hosts were judged by the admin's
  listings and the refill.
- It is one run, and the disks are virtual ones that honour a sync.

### The first run failed

A run before it, at `feaae89` with 34 cuts, lost nothing in 288,504 calls, but 2,228 VMs' histories could not be
explained. In every one, the answer that did not fit was `ERROR`. A lab puts each site's fake hypervisor on a
replica's machine, and its guests end with that machine, as real ones would. The site was right to say so,
and the checker has no notion of a host that loses its guests.

Teaching it to accept any `ERROR` would have blinded it to the very loss that it looks for. Dismissing those
2,228 would have left the rest of their histories unchecked. So the run was repeated with the agents' data on
a disk that keeps its writes. The agents' processes still died with each cut.

## The install

Three sites and a region were installed by [operations.md](../../docs/reference/operations.md), from a wheel: 12 nodes and
4 hosts. The operator's directory was made with the wheel of `feaae89`, and all else ran `d8c34d6`. Each of
the nine machines delayed all that it sent by 15 ms and lost 1% of it, inside a site too.

Two steps could not be followed. The machines did not run systemd, so the units were only installed and
passed through `systemd-analyze verify`; **no process has yet run under its unit**. They reached no package
index, so pip was given a directory of wheels.

| step | took | result |
|---|---|---|
| Enrol and start all 16 | about 5 s | `fleet status` all ok |
| `openstack server create --wait` over HTTPS, at each site | 2.2-2.6 s, with the client's start | ACTIVE |
| `skerry doctor` | 1.2 s | no problems |
| `group backup`, one more launch, `group restore` | 1.4 s; 4.0 s | `doctor` named the later guest, and `host remove-guest` cleared it |
| Cut a leader's power; `group replace` on the tenth machine | 0.7 s, then enrolment | ok. The old machine, started again, was refused by its peers and `/healthz` gave 503. |
| `rotate certificates`, `token-keys`, `authority` | 1.4, 1.9, 2.8 s | all 16 renewed |
| `skerry restart` | 28 s | `doctor` found no problems |

Sixteen clients showed and updated servers through all nine APIs during the rotations and the restart, with a
token from before them. 8,306 calls got 200, 106 found no listener and went to another node, and one got no
answer. The slowest took 1.2 s. That history was counted, not checked.

## What was wrong

| found | by | fix |
|---|---|---|
| Renames of keys and certificates were not synced. A power cut just after a rotation could bring back the certificate that it had revoked. | reading the code | The directory is synced. A test holds that; no power cut tried it. |
| `bench` and `chaos` failed with `No such file or directory` on a machine that only had a copy of the lab. | the first start of the load | They take the authority from the copy. |
| A restart cut off open requests. | the manual, which said so | A node stops listening, answers what has begun with `Connection: close`, and then closes idle connections. |
| The user `skerry` could not run a virtualenv made from root's pyenv. | the install | The manual checks for it in step 1. |
| `enrol` and the manual had root run the node where there is no systemd. | the install | Both name the user. |
| The manual stopped before an image and a server, and did not say where `openstack` comes from. | the install | Added. |
| With relays, `fleet status` reaches no node from a machine outside the lab. | trying it | Documented only. |

The one unanswered call is probably what draining cannot prevent: in HTTP/1.1, a request can cross the closing
of an idle connection. It was not traced. On one machine, the test of a rolling restart under load now allows no
unanswered call.
