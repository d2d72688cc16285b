# A keyed repeat got 409 once its affinity group had moved

**Found by** two models, testing servers and a recorded load.

**How it showed.** Launch with a key in an affinity group, delete the server, launch a member at another site, and repeat the first
request. It got 409 and "Launch there", so a client that obeyed launched twice. At a cut home the repeat got 503 if its group was
empty or deleted, though the key was local.

**Cause.** A launch that named its site asked about its key only after certain refusals, and `NoCapacity` and `Unavailable` were not
among them.

**Fix.** A keyed launch whose group could lead it away from its key asks about the key before anything else.

**Not done.** Asking after every refusal. A refusal for a silent region comes when no time is left to ask.

**Cost.** One more call to the named site for a keyed launch in an affinity group.

**Tests.** `tests/compute/test_key_repeats.py`.
