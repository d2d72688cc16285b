# `if-cut` adds up the room of fake and real hosts

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** At a site with both kinds, it promises more servers than its images can launch.

**Cause in 0.7.0.** `monitoring/headroom.py` counts room by flavor alone, though an image with data boots only on real hosts.

**Fix.** Room is counted for each kind of host on which one of the project's images boots. The forecast is the larger count, and names an image of that kind.

**Test.** `test_if_cut_counts_no_room_that_no_image_can_use` in `tests/monitoring/test_forecast_at_mixed_sites.py`.
