# With no fault, quota refused what fits

Found by models, testing quotas on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A project over its instance limit resized four servers within its core limit, and one got 503 after 7 s. | The census compared a want of no instances with a room of less than none, so it neither gathered nor refused. | Room is never less than nothing, in one function. |
| A site that was restored long ago refused to repeat an evacuation, once the project's limit was lowered. | It took any excess after any restore for servers that the backup had brought back. | `Rights.was_covered` records that the project has since been within its limit with all its use counted. A guest that is found later clears it. |
| At a cut site, a batch within the reserve waited 7 s behind 16 that lacked rights. | One large batch that waits for rights held back all of its project's, so that a payment could not set them all off at once. | The others are tried first. Only one that would wait too goes behind it. |
| A launch with no site left a full site, and got 403 at random though its reserve's site had room. | The draw ignores reserves, and a 403 ended the search. | A 403 lists the reserves, and the search goes on to those sites alone, four at most. |
| A batch of 500 with 3.8 MiB of metadata got 202 at its own site, and 413 through another. | The answer held every row again, in the same log entry. | A large answer holds the labels once. Leaving rows out would have hidden them from that endpoint's listings. |

**Cost.** A launch with no site gets 503, not 403, while the site of a reserve that might take it is out of reach. A site's row of rights has one more field. A large batch that lacks rights is planned once more while another waits.
A project that was already over its limit at the upgrade stays refused at a restored site until it has been within it.

**Test.** `tests/quota/test_false_refusals.py`.
