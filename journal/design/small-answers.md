# A small answer is given only where it is true

**Decision.** What a tool merely looks for is answered from what Skerry already stores, and nothing new is accepted that is not
enforced. Each new read costs one trip across the WAN or none. For a tenant of 10,000 servers the slowest usual one takes 49 ms, where
the trip alone is 32.

## The problem

Stock tools stopped before they reached a missing feature. Prometheus asks for floating addresses before it lists servers. Heat reads a
new server's interfaces, and got the refusal that was meant for attaching one. Horizon sorts networks, filters by `uuid`, saves a port
that it has not changed, and reads Placement. `openstack project cleanup` lists service providers and then subnet pools.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| `servers?uuid=` | A page of one row from the id's site, after the id that is one lower. The other filters, ages and deleted rows then work as in any listing. | A read of the server, which would need every filter again. A new field of the index's query, which an index of 0.6.0 would ignore. |
| `PUT /ports/ID` | It reads the port at its home, and succeeds only if each field is already so. | Accepting it and storing nothing. |
| Sorting ports | By id only, as the index holds that order. | Sorting 10,000 rows at the endpoint for each page. |
| Placement | The four reads that Horizon makes, from the hosts' records. | Leaving it out: Horizon's Hypervisors page shows an error unless a setting is changed. |
| `host_ip` | The agent's address on the way to its site. | The address that the leader sees, which is a proxy's wherever there is one. |

## Times

Milliseconds, as the median of seven calls on new connections. A lab of five sites and 200 fake hosts ran on four cores of a busy
machine. The server was the tenant's oldest, at another site.

| Request | 10 servers | 10,000 |
|---|---|---|
| Showing the server, for comparison | 33 | 32 |
| `os-interface`; `PUT /ports/ID`; `servers/detail?uuid=` | 32-33 | 32-33 |
| The same `uuid` with a `flavor` that it lacks | 33 | 38 |
| 21 ports, sorted or of one subnet | 33-34 | 33-35 |
| Ports by one address, part of one, or a MAC | 32-33 | 47-49 |
| Ports by 40 addresses | 33 | 205 |
| A whole page of ports; with `not-tags` | 33; 34 | 94; 122 |
| The empty lists, `ports?tags=`, sorted networks, `include_subtree` | 1-2 | 1-2 |
| 200 providers; one's inventories or usages | 39; 33-34 | 36; 33 |
| The quota class, before one is set | 59 | 58 |

The searches by address were the worst, and each change was timed by itself:

| Change | Request | Before | After |
|---|---|---|---|
| The index looks for the address in a row's bytes before it decodes the row. | One address | 150 | 44 |
| Addresses that do not fit one pattern are sought by their last numbers. | 40 addresses | 482 | 205 |

The first try at the second matched `7$` where it needed `\.7$`. That let nearly every row through, and took 532 ms. A search by MAC
first read every row at the endpoint, which a listing refuses past 10,000 rows. It now goes by the two bytes that a MAC shares with its
address.

The MAC adds 46 bytes and 0.4 µs to a rendered server, of 1,335 bytes and 4.4 µs.

## What only Horizon itself showed

Replaying Horizon's calls had missed two faults, as both were in what the client does with an answer.

- python-glanceclient checks a new image against our own schema, which lacked the read-only fields. A null `size` then counted as a free property that was not text, so no image could be uploaded.
- The dialogs for metadata need Glance's definitions. We first answered with an empty list, and Horizon then failed on a pool of no threads. So there is one fixed namespace for each kind of resource.

Its Modify Quotas page still reports an error for the network's limits, though no call is refused. Horizon 27.0.0 takes the SDK's `location` for the quota there.

## What stays slow

openstacksdk's `list_servers()` asks for each server's ports, one after another, to find floating addresses. For 500 servers that was
1,006 calls and 17.3 s. With `floating_ip_source: none` it was 6 calls and 1.3 s. The ports could come from the index in place of each
home, but the index is across the WAN too. So the lab's `clouds.yaml` and the manual have that setting, which is true while there are no
floating addresses.

Horizon 27.0.0 makes two calls for each provider, and its Hypervisors page took 14.5 s for 200 hosts.
