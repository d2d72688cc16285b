# A refused first port left a note behind

A list of ports asks the sites that the region names. So the region must name a site before that site stores its first port, or a list could miss the port.
If the port was then refused, the note stayed, and the project's lists got 503 whenever that site was silent.

**Fix.** The site takes the note back if it has stored nothing by the request's deadline. If its leader changes in those 8 s, the note stays until the site leaves the project.
Writing the note after the port would leave nothing behind, but after a 504 a list could then omit a port that exists.

A site that had joined the project only for that port also leaves it again. A refusal once gave a network with no hint its site for good, which it no longer does.

**Test.** `tests/networks/test_refused_first_port.py`.
