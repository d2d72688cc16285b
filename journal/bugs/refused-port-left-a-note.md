# A refused first port left a note behind

This is partly open.

A list of ports asks the sites that the region names. So the region must name a site before that site stores its first port, or a list could miss the port.
If the port was then refused, the note stayed, and the project's lists got 503 whenever that site was silent.

**Fix.** The site takes the note back if it has stored nothing by the request's deadline. If its leader changes in those 8 s, the note stays until the site leaves the project.
Writing the note after the port would leave nothing behind, but after a 504 a list could then omit a port that exists.

**Still open.** A network with no hint is given its site before its first port or launch is checked, and keeps it after a refusal. `tests/api/test_refusals.py` shows that.
Taking the site back in the same way would close the network for a moment, and the client's next try could then get a false 409.
