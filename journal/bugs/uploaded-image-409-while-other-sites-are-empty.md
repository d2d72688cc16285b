# A search for room finds no fake host for an uploaded image

**Found by** a model, testing the core.

**How it shows.** In a fleet of fake hosts, a launch of an uploaded image through a full site gets 409. It boots if it names an empty site.

**Cause,** from reading the code. The launch gives a stored image to the fake driver, but the question that `compute/launching/siting.py` asks other sites leaves that fact out, so they count only real hosts.

**Fix.** The launch and the search both call `need_of` in `compute/launching/needs.py`.

**Cost.** The question has one more field, which a node of 0.7.0 ignores.

**Test.** `test_a_launch_of_an_uploaded_image_goes_on_from_a_full_site` in `tests/compute/test_ways_of_launching.py`.
