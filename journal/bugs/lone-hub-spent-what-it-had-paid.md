# A hub of one spent rights that it had paid away

Found on real processes by a tester who had not written the code, before any release had hubs.

**How it showed.** A project ran 56 servers under a limit of 40. The hub's parent was dead, the hub paid its idle rights to another site, and then it rebooted on a disk from before that.

**Cause.** The parent's copy was no later than the old disk, so nothing raised a doubt. The region hears of a site's revision only every 2 s.

**Fix.** While its keeper is left out, a hub makes no payment. It also withholds the notes of one that was decided just before, and of any rights that it has burnt. It still takes rights.
At first it went on answering, so as a project's centre it gathered rights that it could not pass on, and no other site could launch. It now ignores whoever asks, and is replaced as any silent centre is.

**Test.** `test_it_pays_no_rights_that_its_parent_has_not_seen_it_pay` in `tests/hubs/test_one_server.py`. Both cases fail without the fix, and the first fails without the withholding alone.
