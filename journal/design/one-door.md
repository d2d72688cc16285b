# One door

**Decision.** New work waits in one queue, with a lane for each project and kind of call (`runtime/door.py`). Only a lane that exceeds its share is refused, and its commonest requests are refused before they are parsed.
That replaces the refused share, the window and the rules for a standing queue. Turns, markers and [pacing](charges.md) stay, as the conditions on which a lane is served.

## The problem

At five times its capacity, a site's good launches fell from 481 a second to 9, and it stayed down after the load had gone. On 300 real sites [the hottest did so for 50 s](time-at-full-size.md).
Status calls passed the queue for turns, so they piled up in the clients' connections, where no rule could see them. And a refusal cost as much as a status call.
