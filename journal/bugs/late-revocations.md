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

Images, key pairs, server groups and new credentials at first still waited, as a tenant could have filled the preview with them.
Each preview now also takes up to 2 kB of each tenant's, and 8 kB in all. One that does not fit is passed over and comes in its
turn, so that needs no log for each project.

**Cost.** A backlog's urgent entries are sent twice, and tenants' shares add up to an eighth of a second to a preview. Nothing goes
ahead while the reader or its source runs 0.5.0.

**What remains.** What is beyond those shares can still take longer than 5 s. No order can carry more than the link does.

**Test.** `tests/directory/test_late_changes.py`. Its test of a tenant's own burst is expected to fail.
