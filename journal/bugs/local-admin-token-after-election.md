# An election in the only region gave an admin a token for one site

Found by a model, testing the clients on real processes.

**How it showed.** The region's leader froze while an admin logged in. For hours the token listed one site's servers and
hosts, and called the healthy others unavailable.

**Cause.** A site gave each of two regions 2.5 s to sign, also when there was only one, and an election can take longer.

**Fix.** The regions that are tried share 5 s. And when a read with such a token lacks other sites, the node looks whether a
region answers, and if so gives 401, so that the client logs in again. Passing on other sites' 401 would have locked admins
out of their own site's lists while every region is down.

**Cost.** In a fleet of one region, an admin's login at a cut site can take 5 s, as it does in a larger fleet. During a
cut, such a read can take a second longer.

**Test.** `tests/directory/test_admin_logins.py`.
