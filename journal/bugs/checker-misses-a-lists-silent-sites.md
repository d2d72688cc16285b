# The outside check takes a cut site's last known aggregates for current ones

The bug was in `verification/record`, and not in Skerry.

**Found by** a model, tracing a run of `--profile busy` (seed 1040122).

**How it shows.** A site edited and deleted its aggregate while it was cut off. Three lists at other sites still showed the old one, which gave five violations.

**Cause.** Such a list shows a silent site's aggregates [as last known](../../docs/reference/api.md#hosts-during-a-cut), and counts that site in `Skerry-Unavailable-Sites`.
The check's client keeps that header only from a reply that also has `Skerry-Age-Ms`, which these lacked. So the record cannot show that the header was sent, though the code sends it.

**Fix.** The client keeps that header by itself too. A listed aggregate may be old if the list counts a silent site, and the aggregate's own site was away.

**Test.** A spoiler shows that another site's cut excuses nothing.
