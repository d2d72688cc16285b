# The doctor found nothing at a site that refused every new key

Found by a model, following the guide's steps for a restore on real processes. No release had it.

A site was restored while a host was dead. The operator fenced and evacuated it, as the doctor said. The doctor then said "Problems: none", while every launch with a new idempotency key got 503 there.
With three such hosts, so did everything that needs an address. A site that 0.7.0 had restored began to refuse keys at its upgrade, with no word from the doctor either.

**Cause.** The refusals last until the host is heard or removed, but the cross-check named a fenced host only while it had guests.

**Fix.** It also names an empty fenced host that is unheard since the restore, and says to start or remove it. The doctor exits with 3 until then.

**Test.** `test_the_doctor_names_an_empty_fenced_host_for_as_long_as_it_holds_keys_up` in `tests/compute/test_restored_keys.py`.
