# A large page hid every other site

**Found by** a model, testing listings on real processes at 1% loss.

**How it showed.** With no fault, a project with 1,000 servers of 2 kB each got 200 with its one local server, no `next` link and every site named. So did other tenants at that endpoint.

**Cause.** A page could be 4 MiB and had 1.2 s to arrive, on a link that carries 70 kB/s. A timeout counted as having no index.

**Fix.** A page is cut at 80 KiB after compression, by an index and by a site. A request is no longer given up when the next region is asked: the endpoint waits until the near
nodes refuse, their links are found dead, or 6 s have passed. A page that is past the bound only because it took long is asked for again with fewer rows. If time runs out while
large frames are arriving from the index, the answer is 503.

**Tried first.** Refusing whenever time ran out and no link was found dead. `fleet` seed 5 then refused a site's own servers behind a link that flapped, which is a real fault.
So a refusal needs evidence that the link is full, and an index that sends nothing at all for 6 s counts as down.

**Cost.** Rows that do not compress come in more pages. The first listings after a cut wait up to 6 s, where they waited 1.2 to 3.6.

**Test.** `tests/listing/test_large_pages.py`.
