# Notes that had piled up overflowed an agent's news

**Fixed.** Found by a model, testing the notes that hosts keep for a restore, on real processes.

While a site's agent was down, a tenant made 1,233 free ports with the largest tags. The agent came back, and lost its session twice a second with "An answer of 63418467 bytes is too large to send". It saved none of the notes.

The leader counted only keepsakes against a reply's room, so it sent every note that it owed at once, and owed them all again after the failure.
Notes now have a batch's room of their own in each reply. Shared room would have let them hold a new guest's keepsake back. The leader encodes each such note once more, to measure it.

Test: `test_notes_that_have_piled_up_come_in_batches` in `tests/networks/test_notes_of_ports.py`.
