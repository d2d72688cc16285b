# A launch is accepted before its address has come

**Decision.** A launch that lacks only an address of its project's network gets its room, its quota and its 202 at once. Its site's leader then asks the region for addresses, and only then tells the host to build it.

**Result.** In [the simulated fleet](far-ports-on-demand.md#each-change-by-itself), the p99 of launches that move no port fell from 155 ms to 37. A plain launch's is 36. For those on a network it fell from 360 to 37.
The p99 to ACTIVE stayed at about 350 ms, and the CPU and messages did not change. Each figure is one run.

## The problem

A site's first use of a network waits for an exchange with the project's region. Tenants' stray launches make that about one launch in a hundred, which is just where the p99 lies.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Grant blocks to every site ahead of need | A /24 has fewer addresses than the fleet has sites. |
| Fetch them when a tool makes its look-ups | Those come about 12 ms ahead, and an exchange takes 200. |
| Instruct the host at once, and let it wait for the port | A fake host would be ACTIVE with no address, and a real one's 20 s would have to become a cut's length. |
| **Accept it, and hold the instruction back** | Chosen. Nova also answers before a server has its port. A restore already copes with a claim that has no instruction. |

## When it is not done

A refusal after the 202 would become a server in ERROR. So the launch waits, as before, unless the address is all but sure.

- It is one server with one NIC, which names no address, and is no member of a server set.
- The directory says that the region has 64 addresses of that network to grant. The network has port security, and nothing of the project's is being deleted. That is one more mark in the project's names, and a quiet version when it ends.
- The site does not know the region to be out of reach.
- If its router may need an outlet, the site's own network has 64 addresses free.

## What it costs

- A launch in the first seconds of a cut gets 202, and not 503. It is built after the heal, or ends in ERROR after five minutes.
- The same ERROR follows if its network is deleted in that moment, or its token ends. `verification/record` flags that deletion as N9, and has met it once. The region asks only sites that hold blocks, so the fix is open.
- The launch's token is stored until then, sealed to the site's nodes. The region grants a site its first addresses only for a member, and the endpoint could die.
