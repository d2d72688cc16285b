# Certificates that end by revocation, and never by date

**Decision.** Certificates have no end date, and nodes ignore the dates already issued. They end by revocation.

**Result.** A fleet that is left alone still runs on day 366 and after thirty years, where 0.3.0's stopped. A discarded
machine stays a member until somebody revokes it.

Two parts of the price below were later removed: see [the last section](#ending-what-dates-used-to-end).

## The problem

Up to 0.3.0 every certificate lasted 365 days, and only `skerry rotate certificates` renewed it. The
manual asked for a monthly timer, on a page about repairs, and the install steps never set one up. We
installed 0.3.0 by those steps and started its processes with their clocks 366 days ahead. Every node
was unreachable, and the way back was a token typed at each machine.

It went unseen because the simulator has no certificates, and the one test of expiry checked that the
manual remedy worked. No test left a fleet alone and asked whether it still ran.

## What the date was doing

Nothing in the fleet relied on it. A certificate carries a generation, and the fleet map holds a floor
below which it no longer counts ([revocation](revocation.md)). Floors are never lowered or dropped. The
date only added a second way to end a certificate. That way hit every honest machine, and it gave a thief
up to a year, which is no protection.

## Options

These were reasoned through, and only the last was built.

| option | why not, or why |
|---|---|
| Install a timer on the operator's machine | The fleet is meant to run without that machine. A site that is off for a year still misses its renewal. |
| Each site signs its own renewals | The key is in a cabinet. OpenSSL's name constraints would have to carry our roles and generations, or a thief could sign for anybody, and above any floor. |
| Regions hold a signing key and renew on request | It puts online a key that today is on no node. A site that is cut for longer than the remaining life stops serving its own VMs, as its nodes refuse one another. To let it back, a region must accept an expired certificate as proof, and then the date has no meaning. Older fleets need a ceremony to give out the keys. |
| A longer life, such as ten years | The same stop, later, when nobody remembers why. Older fleets keep their year. |
| **No end date, and ignore the dates already issued** | It needs no service, key or message. It also frees a machine whose clock battery died while it was off. |

New certificates run from 2000 to the end of 9999, which RFC 5280 reserves for "no expiration date". The
fleet's own connections set OpenSSL's `X509_V_FLAG_NO_CHECK_TIME`, so the certificates of nodes, agents, the operator and the
authority from earlier releases work as soon as the new code runs. The expiry watcher, its hourly
warnings and the `--days` option are gone.

## HTTPS is different

Its clients check dates whatever we do, and only the operator's directory has the key that they trust. So
`skerry restart`, which is the upgrade command, reissues each dated HTTPS certificate for the same key. It also reissues the
authority's certificate under the same name and key. Copies that clients already hold still work, but
only until their tenth year, and nothing in the fleet can change that.

Apple limits server certificates to 825 days if they begin after July 2019. Ours begin in 2000, which its
published rule exempts. We had no Apple device to try it on.

We considered giving each node a small authority, constrained to its own host name, from which it would
sign yearly certificates. A thief would get that authority with the node, so it protects nothing more.

## The price

- A stolen HTTPS key passes for that one node's address with no limit in time, where it used to have up to
  a year. Clients read no revocations, so the remedy is still a new address or another authority.
- A discarded machine that nobody revoked, removed or replaced stays a member. That includes one whose certificate had
  already expired before the upgrade.
- A stolen operator's key works until `skerry rotate authority`.

The last made us read that command again. It issued the operator's new certificate for the old key, and
`skerry fleet serve` shows that certificate to anybody who connects. The thief of a directory could
therefore have come back after the rotation that was meant to shut them out. It now makes a new key.

## SIGHUP

It reloaded only the fleet's own certificate. The obvious fix loads the HTTPS files into the running
context, but OpenSSL keeps one certificate for each kind of key. An RSA certificate would have been
added beside our elliptic-curve one, and a mismatched pair would have left the context half changed. So
the node builds a new context, and uses it only if the whole of it loaded.

## Checks

`tests/node/test_installed.py` installs real fleets with the manual's commands, and restarts every process and
the HTTPS client under libfaketime: on day 366, after thirty years, and after an upgrade from dated certificates.
Once, by hand, we also installed a fleet with 0.3.0's own code and upgraded it with `skerry restart`. It
booted a server on day 366 for a client with the old `api-authority.crt`, and on day 4,000 for one with the new.

## Ending what dates used to end

Reading the upgrade again showed two holes. A machine that was discarded and left to expire became a member again, and
nothing could end a stolen HTTPS key.

| option for expired certificates | why not, or why |
|---|---|
| Heed dates again | It locks out fleets that were told their dates no longer matter. |
| Refuse what ended before this machine's upgrade | A fleet that is already upgraded does not know when that was. |
| **The upgrade renews dated groups, and raises the floor of those it cannot reach to a year ago** | A renewed certificate's generation is its time, and the register has the time of enrolment, so just the expired ones end. It also replaced the separate order that reissued an HTTPS certificate. |

A certificate that 0.3.0 issued with `--days` above 365 is ended early by this. The command names the machine, which can rejoin.

`skerry rotate api-authority` ends HTTPS keys, in two steps so that no client is locked out. The backups' key stays the
first authority's, so that any copy of the operator's directory still opens any backup.
