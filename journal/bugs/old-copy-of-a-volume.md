# An old copy of a volume replaced the newer one

**Open** for a copy that was taken after its last stamp. The rest is fixed in `e9ea3c41`, `88fba6f7` and `cc41f10a`.

**Found by** a model that wrote none of the code, with a real guest on three hosts.

**How it showed.** A guest's host was switched off, and its data directory was copied. The guest then synced a write, and the copied directory was put back.
The site accepted it. Both copies were marked, so it kept the front's and made the other from that. The write was gone from both, and `skerry doctor` found nothing.

**Cause.** Nothing compared what two current copies had last taken part in, and an order for a volume did not date a host's directory.

**Fix.** Orders now date the directory, so the site refuses the old one. The front's agent also stamps each copy every second, and a copy that is behind is dropped.

**What is left.** Two copies with one stamp look alike. If both hosts have restarted, neither is known to be fresh, and the front's is kept. If that one was put back to a moment after its last stamp, the later writes are lost.
That moment is within a second of the power cut, or at any time while the front's agent was down before it. A volume's only current copy has nothing to be compared with, and is served as it is found.

| Option | Cost |
|---|---|
| Let each write raise the stamp | A second synced write for each, and QEMU has no filter that does it. |
| Compare the two files, and keep the loser's if they differ | Copies may differ after any unclean end, so an operator would have to judge each. |

Neither was built.

**Test.** `test_a_copy_from_since_the_last_stamp_does_not_replace_a_newer_one` is expected to fail.
