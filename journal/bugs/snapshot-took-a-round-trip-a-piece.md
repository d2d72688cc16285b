# A snapshot took a round trip for each piece

**Found by** the simulator. On `fleet` seed 900, retiring a site did not end within a minute. It replaced two of a region's nodes, and each download took 11 to 23 s.

**Cause.** The receiver asked for one piece at a time, and a region's nodes are at different sites. That seed's pieces are shrunk, but real ones of 128 kB would allow only 3 MB a second over a round trip of 40 ms.

**Fix.** A long download asks for up to four pieces at once, and the sender takes those requests in any order. A node of 0.6.0 takes them only in order, and otherwise has the download start again.

The seed now passes, though its faults also fall differently. No download was timed on real processes.
