# A colleague's unchanged template replaces a set's servers

**Open.** A model found it on real processes. Its test in `tests/api/test_open_client_faults.py` is expected to fail.

Two members each had a key pair named `deploy`. One made a set with it. The other read the set and sent its template back unchanged. Both servers were deleted with their disks,
and the template read the same before and after. When the first member sent it, they stayed.

**Cause.** `_template` in `api/fleet/server_sets.py` looks `key_name` up among the caller's key pairs at every `PUT`. The public key counts in `Template.meaning`, but no reply shows it.

**What could mend it.** Nothing was tried. Keep the stored key while `key_name` is unchanged, or refuse such a request. A change of key would then need a new name.

**Until then,** leave `server` out of a `PUT` that should not roll the set.
