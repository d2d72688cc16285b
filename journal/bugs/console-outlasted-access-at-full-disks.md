# A serial console outlasted its user's access at a site with full disks

**Fixed.** Found by a model, testing the core. Its test is in `tests/api/compute/test_serial_consoles.py`.

## What happened

A tenant had a serial console open. The disks of two of the site's nodes filled, or of all three, and an admin disabled the
user at another site. Twelve seconds later the site gave that token 401 for a new request, but the console still ran commands.

## Cause

The leader checked each open console's token twice a second, against its own copy of the directory. A site that can store nothing
keeps its leader, and that copy then stands still. [Transfers of images](transfer-outlasted-access-at-a-lagging-node.md) had the same mistake.

## Fix

The leader confirms the token as it would for a request: by its own copy if that is level, and otherwise by a node whose copy is.
It does the same when a URL is used, which would otherwise have let a first command through.
So a console stays open at such a site for as long as its token is good and a region answers.

While any console is open, the leader confirms its copy once or twice a second. At a site that is behind, each console costs
up to two calls a second to a region.
