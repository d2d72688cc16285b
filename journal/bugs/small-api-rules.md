# Small breaks of the API's rules

**Found by** a model, testing with stock clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A 400, 413 or 431 for a request that could not be read had no `X-OpenStack-Request-Id`. | The gateway gives ids, and these never reach it. | The reader gives its refusals one. | `tests/api/test_early_refusals.py` |
| Stock clients could not find a server named `c++-builder`. | They send the name as a pattern, which RE2 refuses. | A pattern that repeats a repeat is plain text. | `tests/api/test_stock_client_traps.py` |
| A name could hold DEL and C1 controls. | The rule covered only C0. | It covers all three. | The same |
| Nor could clients find `*.example.com` or `web[prod-1]`. | As for `c++`. | An invalid pattern is sought as text, and gets 400 only if that finds nothing. | The same |

Taking every invalid pattern as text would answer a look-around with an empty list, which a client reads as absence. So one that
finds nothing still gets 400, and a tool that looks before it creates cannot create such a name.

The rule on controls is the compute API's. Projects, users, credentials and images take any text, as they always have and as
`tests/api/identity/test_keystone.py` requires of a project; the manual now says which names are meant.

**Cost.** A stored name with such a character stays, but cannot be given again.
