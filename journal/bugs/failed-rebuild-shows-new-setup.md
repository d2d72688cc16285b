# A failed rebuild showed a key, user data or image that the guest did not have

Found by models, reading the code and testing real guests.

**Cause.** A rebuild overwrote them at once. Only the image was put back, and only if the agent reported the failure.

**Fix.** The old ones are kept in a `BeforeRebuild` record until the guest's generation shows whether the new disk was made
(`compute/steps/rebuild.py`). A report now says whether a failed instruction took effect in part. After a fence the outcome is
unknown, so the server shows what was asked for, which an evacuation would build, until its host is heard.

**Cost.** One more record during a rebuild, and a second rebuild gets 409 until the host has said how the first ended. An
agent of 0.5.0 does not say that a failed rebuild made its disk, so the server then shows the old key beside the right image.

**Test.** The tests of rebuilds in `tests/compute/test_unknown_outcomes.py`.
