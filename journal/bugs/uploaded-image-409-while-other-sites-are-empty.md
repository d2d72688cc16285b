# A search for room finds no fake host for an uploaded image

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** In a fleet of fake hosts, a launch of an uploaded image through a full site gets 409. It boots if it names an empty site.

**Cause,** from reading the code. The launch gives a stored image to the fake driver, but the question that `compute/launching/siting.py` asks other sites leaves that fact out, so they count only real hosts.

**Test.** `test_a_launch_of_an_uploaded_image_goes_on_from_a_full_site` in `tests/compute/test_open_launches.py` is expected to fail.
