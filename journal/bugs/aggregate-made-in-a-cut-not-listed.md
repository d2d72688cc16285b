# Other sites did not list an aggregate that was made during its site's cut

**Found by** a model, reading an earlier fix.

**How it showed.** A cut site created an aggregate in its own zone. The list at other sites was answered without it, which stock clients read as absence.

**Cause.** A silent site's aggregates are listed from its region's copy, and the site confirmed a new one whether or not the region had heard.

**Fix.** A create or a rename is refused unless the site's region answers, and confirmed only once that lists the name (`outlines.naming`). If it does not within 4 s, the answer is 504.

Other sites see the same whether or not a cut one has made an aggregate. So the only other fix is to refuse their list whenever a site is silent, and among 300 one always is.

**Cost.** A cut site, or one whose region is down, cannot create or rename an aggregate, as it could in 0.5.0. It can still change one's hosts and metadata, or delete it.
Each new name waits for the region at least twice. A site or region of 0.5.0 is not waited for.

**Tests.** `tests/api/compute/test_aggregates_in_a_cut.py`.

**A bug in that fix,** found by a model that tested it. With a token that a cut site had given, each new name got 504 after the heal, as the region refused that token. The site now asks with none.
A list that needs the region gets 401 with such a token, where it left the other sites' aggregates out.

**Two more,** which a model found by testing and by reading.

- If a node of 0.5.0 led a site again after a newer one had, each new name got 504, as nobody told the region. After a second without word, the endpoint now asks the leader, and if that is of 0.5.0 it tells the region itself, with the admin's token.
  To do so always would race a newer leader's outline. A token that is good only at one site still gets 504 then.
- The repeat of a rename that got 504 got 200 in the cut, as it changed no name, while other sites listed the old one. An unchanged name is now confirmed at once only if the site's leader knows that the region has it.
  So it gets 503 in a cut after a change of leader, or under one of 0.5.0.
