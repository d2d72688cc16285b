# A set reads as whole with a server of another flavor

A model found it on real processes.

A member resized one of a set's servers and confirmed that. The set kept the server, and `is_whole` was true.

**Cause.** `made_from` in `compute/sets/members.py` goes by the stamp from the launch. By the code, a rebuild does the same.

**Fix.** The status also compares a server's flavor, image and key name, and the reason names the server. The planner keeps it, as nobody gave its disk up. Listings do not carry user data, so a rebuild stores a digest of it in the server's stamp, which is compared with the template's. A rebuild under 0.7.0 left none.

**A failed try** stored a digest of the user data from before the first rebuild. A model that tested it through an upgrade changed a member's user data under 0.7.0, and back under 0.8.0.
That member had its template's data, and yet was never up to date again.

**Test.** `test_a_resized_server_is_kept_and_is_not_up_to_date` in `tests/compute/sets/test_kept_disks.py`.
Rebuilds are in `tests/compute/sets/test_altered_members.py`.
