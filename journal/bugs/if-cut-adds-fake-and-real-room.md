# `if-cut` adds up the room of fake and real hosts

**Open.** No fix has been tried yet.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** At a site with both kinds, it promises more servers than its images can launch.

**Cause,** by reading. `monitoring/headroom.py` counts room by flavor alone, though an image with data boots only on real hosts.

**Test.** `test_if_cut_counts_no_room_that_no_image_can_use` in `tests/monitoring/test_open_forecast.py` is expected to fail.
