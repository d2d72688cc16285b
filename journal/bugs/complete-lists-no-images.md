# `complete=true` lists no images

**Open.** No fix was tried.

**Found by** a model, testing the core.

**How it shows.** [Data age](../../docs/reference/api.md#data-age) offers `complete=true` and `freshness=true` for reads from a site's copies. With no
fault, `GET /image/v2/images` with either word gives 200 and no images. Flavors, key pairs, zones, users, projects, role assignments, trusts and
a single image give 400. Networks' lists and server groups take both.

**Cause.** `DatedReads` reads the two words only after the handler has run, and leaves them in the query. The list of images takes any unknown
word as a filter on a property, and the others refuse it.

**Test.** `test_asking_about_ages_changes_no_list_of_a_healthy_fleet`, in `tests/directory/test_open_reads_and_names.py`, is expected to fail
for images, flavors and users.
