# The console's faults in 0.8.0

**Found by** a model, in Chromium on a lab of five sites. All are fixed.

| Fault | Fix |
|---|---|
| Search on a set's servers dropped the set, and listed other servers, each leading to Delete. | The form keeps the set, and searches inside it. |
| A launch that a cut site could not pay for was both "not known" and "Nothing was done". | A refusal for quota settles the launch, as a site looks at the quota only after it has found no server with the key. Any other 429 or 503 stays unknown, since a browser repeats requests unseen, and is shown without that sentence. |
| A launch form that was reopened stayed on "not known". | The answer goes to the form that last showed its launch. |
| At a cut site, the Fleet page counted one site's servers on every site's hosts. | Hosts and cores are counted beside their servers. A tile with no listing gives the age of its last report. |
| An admin's Sets page said "0 server sets" while tenants had some. | It names its project, and has a Project field. |
| A tab in a name got a regular expression as its message. | The API gives each pattern's rule in words, for every client. |
| The Project field neither trimmed nor folded case. A degraded tile lost its "% full". | Both are mended. Two names that differ only in case must still be spelt exactly. |

The console knows a refusal for quota by how its message begins. A field for that was rejected, as a launch that lacks rights is refused far from where its key is read. A test fails if either message changes.

**Tests.** The last six in `tests/monitoring/test_console_slips.py`.
