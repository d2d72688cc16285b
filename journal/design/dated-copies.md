# Dating the directory's copy

*A node no longer asks the homes. Where each log ends now comes with [the beat](directory-beat.md).*

**Decision.** Every GET that may answer from a site's copy states that copy's age, and names the homes that it has not heard for 5 s. The router
does it, so a route has to be named to be left out. A node learns the age by asking where each home's log ends, and only while clients read.

## The problem

Listings had ages, but the directory's copy and plans had none. A route that forgot an age claimed an age of 0, and one that stated none passed for
current ([the bugs](../bugs/copies-passed-for-the-truth.md)).

## Options

Only the last was built, so the others have no figures.

| option | verdict |
|---|---|
| Catch up with the home before each read | Exact, but every read waits for the furthest home, and for a timeout at a cut site. |
| Take the age from the feed's polls | Free, but only the site's leader sees them. A region warns of a silent home after 3 s and a poll is held for 2 s, so a quiet feed proves only an age of over 5 s. It also says nothing of a backlog, or of a change that is held but not confirmed. |
| Have homes log the time every second | A write at every site each second, and ages that rest on wall clocks. |
| **Ask where each log ends** | Chosen. A copy that shows that end has all that was acknowledged before the question, whatever the feed does. |

A node asks its own region once a second, and the region asks the other homes for all of its sites. Several recent ends are kept, since a busy log's
latest end is nearly always still on its way.

A request takes the copy's positions before its handler runs, and turns them into an age when it replies. So a slow request does not make a quiet
copy seem old. A request that reads one project's networks rests on that project's region alone, and any other rests on all homes.

## Cost

- A process's first such read after 60 s without one waits for its region's answer. If a home is silent, it waits up to 1.5 s. Later reads wait for nothing.
- A process that is being read sends one small call a second, and one more for each home that its region has not heard.
- Reads of servers, their listings and launches are untouched.

## What remains

A connected site can still show an old record while its home is down. The reply now names that home, but stock clients show no headers.
