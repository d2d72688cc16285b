# A free name got 409

**Found by** a model, [running the check from outside](untraced-violations-in-region-faults.md). Another repeated it on real processes.

**How it showed.** A user was deleted while its home was down. For some seconds after the home returned, a new user of that name got 409.

**Cause.** Another region had taken the deletion as an ending, and the check of a name's holder ignored endings.
Reading that code showed a second way: a request that met two rivals' claims in a row got 409, although the second rival could still fail.

**Fix.** Both checks of a holder are now one challenge. If the site or the home knows of an ending that deletes the holder, the request carries that out and goes on.
A request that meets a second rival gives it time to finish, and challenges it too. If its own time runs out, it gets 429.

**Cost.** Three or more requests that race for a name can take a second or two longer.

**Tests.** `test_the_name_of_a_user_that_an_ending_has_deleted_is_free` and the next, in `tests/directory/test_pending_endings.py`.
