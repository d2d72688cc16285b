# `complete=true` lists no images

**Found by** a model, testing the core.

**How it shows.** [Data age](../../docs/reference/api.md#data-age) offers `complete=true` and `freshness=true` for reads from a site's copies. With no
fault, `GET /image/v2/images` with either word gives 200 and no images. Flavors, key pairs, zones, users, projects, role assignments, trusts and
a single image give 400. Networks' lists and server groups take both.

**Cause.** `DatedReads` reads the two words only after the handler has run, and leaves them in the query. The list of images takes any unknown
word as a filter on a property, and the others refuse it.

**Fix.** `DatedReads` sets both words aside before any handler sees the query, and puts the ages in the body for `freshness=true`.

**Test.** `tests/directory/test_age_parameters.py`.

**That fix ignored a real filter.** A pipeline that marked its builds with `complete=true` got every image, with no error. In 0.9.0 no image can be given a property of either name, and a list with that parameter gets 400 while its caller can see an older image that has one.
Renaming Skerry's parameters on this route would have brought the empty list back for programs that follow the manual. Deciding by whether any image has the property would give a pipeline with no builds yet every image. No other route filters by a name that users choose.
