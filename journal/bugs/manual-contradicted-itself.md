# The manual contradicted itself or the brief in 31 places

**Found by** a model, listing the promises of 0.7.0.

**Cause.** A change rewrote the page of its subject, and not the other pages that stated the same fact.

**Fix.** Each pair was checked against the code. No test shows a page to be true.

## With the brief

| Case | Outcome |
|---|---|
| A cut site refuses with no agent, after a power cut with a silent host, after a restore, and keyed launches with no zone | The second is [a bug](cut-site-awaited-a-dead-host.md). The guarantees give the two histories of each other one. |
| Quota is passed after a false retirement, a theft or a restore | Free ports now [survive a restore](restore-lost-free-ports.md). The others stay, with their two histories. |
| Capacity is size times a ratio | The ratio is 1 unless the operator raises it. |
| A cut site honours ended access, and a connected one shows an old record unmarked | The first cannot be helped. Reads of the directory now state their age, and name silent regions. |
| The bound leaves out named sites, and some lists have no age | Lists of the directory and of networks now have an age. A silent site's rows cannot be bounded, and `complete=true` refuses them. |
| Writes are lost after a memory snapshot, with witnesses, and in restores | The snapshot cannot be detected. The rest were mended, or are in the README's known issues. |
| A drain, a set and a retirement erase data | Each is the stated purpose of what was asked for. The page on usage no longer says "for ever". |
| Some lists ask every site | None of them is a list of servers, which is what the brief bounds. |
| The API shares a process with a replica, and the peak broke promises of service | The first is a choice that the architecture explains. The second is a known issue. |

## With each other

| Case | Outcome |
|---|---|
| A refused request moves a port; a former home gives 404; a group is deleted under a launch | The stronger promise stands. These are open bugs: [one](port-ties-a-launch-to-its-site.md), [two](former-home-denies-a-new-record.md), [three](group-is-deleted-under-a-first-launch.md). |
| Losing a minority gives no error; losing one site stops no region | One rack of two no longer stops a site. The pages now name the cases that are left, which are known issues. |
| A cut site always lists its zone | Not after a restore, when its rows may be wrong. |
| The table of excuses | It is for the chaos run's faults, and says so. |
| A host that answers cannot be evacuated | The code refuses, whatever its hypervisor does, unless the disks are given up. |
| A clean restart needs witnesses; the wait after a power cut; an image retired with one copy | The code was mended, and the pages with it. |
| Whom a leader asks to sync; the faults that lose writes | The page on the store now includes witnesses. |
| A boot with no guest after a restore | Both were true: one of a server that the backup has, the other of one that it lacks. |
| What a hard reboot overtakes; `createImage`; the hosts that a move tries; `pins` in the example | One page had fallen behind. |
| An answer within 10 s | An image's bytes take as long as the links need. |
| No limit refuses an end of access | A password change with no token cannot be told from a guess, and edits of one record take turns. |
| Logins and launches need no other site; what a set needs in a cut | The summaries said too much or too little. |
| A rebooted region waits for the others | The guide now says so. It is a known issue. |
