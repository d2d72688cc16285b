# Taking a region back erases an image that its backup has

**Fixed.** A site removes a live image's file only once every keeper shows it. If all are retired, that site becomes the keeper (`images/keeper.py`, `images/settling.py`).

Found by a model, testing the operator's tools.

An image was uploaded, and the region was backed up. Both keepers were later retired in turn, and other sites took the file. `group restore --give-up-sites` then exited with 0, and those sites erased their copies.
The image was older than the backup, yet its downloads got 503, "the data is lost".

**Cause.** The record goes back to its first keepers, but their retirement does not go back. `_is_wanted` in `images/keeper.py` then has every other site remove the file, though no keeper is left to have it.

**Cost.** A copy that is no longer staged stays while a keeper is silent.

**Test.** `test_taking_a_region_back_keeps_an_image_whose_keepers_have_retired` in `tests/operations/test_gaps_in_repairs.py`.
