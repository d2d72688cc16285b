# An old operator's directory could found a group twice

**Found by** a model, reading the manual, which told the operator not to start such machines.

**How it would show.** A site is imported, the operator's directory is copied, and the site enrols. With the fleet down,
`fleet serve` from the copy enrols the site's nodes again as founders. They are a blank site with the name of one that has
served. This was not run before the fix.

**Cause.** Only the register knows that a machine has enrolled, and the check for an old copy passes when nobody answers.

**Fix.** Once the fleet has run, founders are enrolled only after a region has answered that check. Other machines still
enrol while the fleet is down, as its repair may need them.

**What remains.** A copy from before the fleet first ran cannot tell a fleet that is down from one that is new.

**Cost.** No new site or region enrols while every region that is asked is down, unless with `--even-if-old`.

**Test.** `test_an_old_directory_founds_no_group_again_while_the_fleet_is_down` in `tests/operations/test_old_copies.py`.
