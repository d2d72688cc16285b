# A plan of networks was lost together with its deposits

This is partly open.

The simulator restored a region whose trustees had lost their copies too. A network that had got 201 was gone, and so was every other change to the
project's plan since the backup. The region had asked the sites, but took a site's copy only if it had the latest digest, and each copy was behind.

**Fix.** The directory keeps the digests of the last 16 plans as well, and the region takes the latest that any site has.

A change that no site has fetched is still undone, which `tests/networks/test_restores.py` shows. The directory has the change's digest, so the region
can tell that this has happened. It could then report the loss, or the endpoint could store the plan at its own site before it answers.
