# A site caught up with a region that was itself behind, or never caught up

**Found by** a model, testing [the rule for stale copies](stale-directory.md) on real processes. The third case was then shown in
the simulator.

**How it showed.**

1. A site and its region woke together. For half a second, an admin who had been deleted in another region listed every user there.
2. A site restarted while a tenant edited large images faster than its link carried them. It refused lists of flavors until the edits stopped.
3. A restored site took a revoked token again, once it had reached a region that was cut from the token's home.

**Cause.** A look took the word of the first region to answer for every log, and then waited for a batch that reached the log's end.

**Fix.** Only its home knows where a log ends. A look asks every region at once, waits for each home, and goes by the furthest answer.
A restored site doubts old tokens until every home has answered one look. After 3 s the previews will do, as they hold all that ends
access, unless the copy may lack deletions that were trimmed.

**What would not do.** Having a region answer only once it is level. Regions that wake together would wait for each other, 0.5.0's would
not wait, and a level region may still be cut from a home.

**Cost.** One read of each region for each look. While any region is silent, a look takes 2 s; other nodes of the site check tokens
meanwhile. If the site reaches a home that its own region does not, the look ends after 5 s without headway, and the site is then as far
behind as its region. A restored site answers 503 to old tokens for as long as any founding region is out of its reach. Behind a backlog, a
site that was down lists tenants' images and key pairs as late as one that stayed up.

**Test.** `tests/directory/test_looks.py`.
