# Revocations arrived late, behind a tenant's images or a silent region

Found by two models on real processes, one testing the directory and one checking recorded histories.

**How it showed.** A disabled user went on launching for 14 to 21 s after another tenant registered 60 large images. With two
regions frozen a change took 12 s, and with one region and one more node frozen, 5.5 s. The promise is 5 s.

**Cause.** Each home has one ordered log, which a link carries at about 64 kB a second. And a reader whose source fell silent
waited 3 s, and then tried other regions one at a time with a poll that looks the same whether its source is quiet or frozen.

**Fix.** While a reader lacks more than a batch, every other answer is a preview: just the entries of projects, users, roles,
revocations, flavors and the fleet map, and deleted credentials. They are applied at once, and remembered until their turn
comes, so that a source which is behind cannot undo them. Pacing tenants would not have helped a copy that is behind after a cut.

A source is now overdue after 2.5 s. The reader then asks the other regions how far they have got, a
quarter of a second apart, and reads from the first to answer. Polls of one second were tried too. They double the
share of changes that fall between two polls and wait a round trip longer, which `tests/waits` caught.

**Cost.** A backlog's urgent entries are sent twice. Nothing goes ahead while the reader or its source runs 0.5.0.

**Still open.** Images, key pairs, server groups and new credentials wait behind a backlog, for longer than 5 s. Tenants write
those, so sending them ahead would let a tenant fill that lane too. A turn for each project would need a log for each; it was
not tried.

**Test.** `tests/directory/test_late_changes.py`, where the open part is expected to fail.
