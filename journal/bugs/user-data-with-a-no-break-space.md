# User data with a no-break space was accepted, and failed on its host

**Found by** a model, testing clients and real guests.

**How it showed.** A launch whose base64 held a no-break space got 202, and the server went to ERROR on a real host.

**Cause.** The check dropped every Unicode space before decoding. The host decodes the text as it was sent, and its decoder takes only ASCII.

**Fix.** A launch or rebuild whose user data is not all ASCII gets 400. A more lenient host would not have helped agents of 0.5.0.

**Cost.** None.

**Test.** `test_user_data_may_be_wrapped_only_with_spaces_that_a_host_can_decode` in `tests/api/compute/test_servers.py`.
