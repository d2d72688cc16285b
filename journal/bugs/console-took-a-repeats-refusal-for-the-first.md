# The web console called a launch refused that was made

**Found by** a model, testing in Chromium behind HAProxy on real processes.

**How it showed.** The entry site's nodes were killed just after a far site had stored a launch. The page said "The launch was refused. The node answered 503.", and the next **Launch** made a second server.

**Cause.** HAProxy closes a kept-alive connection when its server dies, and the browser then sends the `POST` again. The page sees only the second answer. It took that 503 to mean that nothing was made, and dropped the idempotency key.

**Fix.** A page cannot tell that its request was repeated. So a 429 or a 503, which is given without a look at what a first attempt did, counts as an unknown outcome. That holds for a stop, a start and a delete too.

With one node killed, the repeat of a stop got 409 for the state that the first attempt had caused, and read as refused. After a 409 to a stop or a start, the page now reads the server, and says so if it is where it was asked to be. A second reader saw that it still said "refused" if that read failed. The outcome is then shown as unknown.

**Cost.** A plain 429 or 503 also reads as unknown, with its cause. To change the form after one, the user must choose **Start a different launch**.

**Not changed.** A 401 still reads as a refusal, which is wrong only if the login ends between the two attempts. That is from reading the code.

**Test.** `test_a_refusal_that_may_be_of_the_browsers_own_repeat_keeps_the_key` and the two tests after it in `tests/monitoring/test_console_tenant.py`.
