# Our own replicated store, and not etcd at each site

**Decision.** Each site runs our own Raft, with transactions as functions at the leader.

**Result.** Racing launches never retry, and a replica notices an old disk. Measured later, it takes about a third of
etcd's CPU. The price is that we owe the evidence that etcd has.

## The problem

A launch must claim a host, spend quota and record a VM at once, at one site, 2,000 times a second over 300 sites. A
replica must also notice that it came back with an old disk.

## Options

| Option | What decided it |
|---|---|
| etcd at each site | It cannot run a function at the leader, so racing launches would read, compare-and-swap and retry, on the same host and quota rows. It trusts a rolled-back disk. Measured later, it takes about three times the CPU ([store-wake-ups.md](store-wake-ups.md)). |
| A Python Raft library | We knew of none that is both maintained and syncs before it replies. |
| One central group | Measured in [premise.md](premise.md). |
| Our own Raft, with transactions as functions at the leader | Chosen. |

## Why, and the price

Serial functions at the leader never conflict, so a race for a host's last slot has one winner and definite losers, with
no retries. The log holds only puts and deletes, so replicas of different versions cannot diverge.

The price is that we owe the evidence that etcd has: the simulator ([bugs-found-in-simulation.md](bugs-found-in-simulation.md)),
the model of recovery ([recovery-model.md](recovery-model.md)) and the chaos checker ([chaos.md](chaos.md)).

## What the first design lacked

- **A transaction that must wait.** A launch that is short of rights can neither commit nor refuse. Retrying from the API
  would let another launch take the grant first. So a transaction may postpone itself, and is run again directly after the
  grant is applied, with nothing in between.
- **Who is asking.** We first meant to forward HTTP requests whole to a VM's home. Forwarding the transaction, with the user's
  token inside it, lets the store's one request id cover every retry, and the home checks the token itself, so a stolen
  site's certificate gives no rights elsewhere.
