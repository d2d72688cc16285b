# An upload whose token ended became active with the file's tail

**Found by** a model, testing [the fix that ends transfers](transfers-outlast-ended-access.md) with the stock client on real processes. No release had it.

**How it showed.** A member piped 24 MB into `openstack image create`, and half-way lost its other role. The command exited with 0. The image was active with no data, or, from a slow pipe, with the last 3 MB.

**Cause.** The upload got 401. The client then logs in again, and repeats the request with whatever it has yet to read. It states no size for a pipe, so the repeat looks like a whole file.

**Fix.** An upload that is under way gets 403, which the client does not repeat. It fails, and says why.

**Cost.** A client that could have rewound its file must be run again.

**Test.** `test_an_upload_gets_a_refusal_that_no_client_answers_by_sending_the_rest` in `tests/images/test_ended_transfers.py`.
