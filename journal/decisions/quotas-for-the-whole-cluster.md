# Quotas for the whole cluster
<!-- index: Clients, groups and tenants | A keeper gives each node a share of a rate and has excess repaid; nodes announce groups as a tenant nears its limit -->

Each node enforced a quota alone, so thirty nodes allowed thirty times the figure. The cure had to add no round trip to a write,
and no timer or message for the many tenants that are idle or far from their limits.

## Rates

| Option | Verdict |
|---|---|
| Each node gets an equal part | Not built. A small tenant lives on one node, and would get a thirtieth. |
| One bucket at a keeper, whose level nodes copy | Not built. When the debt ends, all nodes open at once, so traffic stops and goes. A flood on one node also stalls a trickle on another. |
| Max-min fair shares from a keeper | Measured below. Shares come late, and each new node first lets a second's worth through. |
| **The same, and the keeper has the excess repaid** | Chosen. It is one more token bucket. |

`ClusterRatesTest`, twelve simulated nodes, as parts of the quota. The first column has `RatePool.SETTLING_SECONDS` set to 1e9, which is the whole of that design.

| Traffic | Shares alone | With repayment |
|---|---|---|
| One node floods, first 30 s | 1.03 | 1.03 |
| All flood, first 30 s; the next 10 s | 1.29; 1.02 | 1.03; 0.99 |
| The longest wait in that | 0.9 s | 1.9 s |
| A flood hops to the next node every 0.2, 0.6, 1 and 5 s | 1.00, 1.02, 0.99, 1.15 | 0.98, 1.00, 0.98, 1.00 |
| One floods and eleven trickle | 1.00 | 1.00 |
| 0.8 of the quota, skewed, shifting every 3 s | no wait | no wait |
| A split of seven and five: its first 10 s, then each side | 1.70; 1.00, 1.00 | 1.74; 1.00, 0.99 |

A stock Java producer on three real nodes took 11.7 s for twelve seconds' worth (`ClusterQuotasTest`, one run).

Reports are due by amount, not by time, which is why a meter needs no timer. The first idea was a fixed quarter of a second's worth. On thirty evenly used
nodes that arrives as 7.5 seconds' worth at once, and would throttle a tenant at half its quota. So the amount is divided by the nodes.

A side that is cut off gets the whole rate, and not its share of it. A quota guards money and neighbours, and neither is worth a stall.

## Groups

| Option | Verdict |
|---|---|
| Ask all nodes before each addition, as for stored bytes | Not built. Commits add bytes, and must not wait or be overtaken. |
| Report to a keeper | Not built. A node that holds nothing of the tenant admits blindly, so `groups=5` allows 34 on thirty nodes. |
| **Announce to all, when a change exceeds a node's part of half the room** | Chosen. Small tenants are never mentioned. In `ClusterHoldingsTest`, limits of 1 and 7 are met exactly, and 1,500 within 1%. |

A refusal stops a consumer for good, and an announcement can be stale. So a refusal that needs other nodes' figures is retriable unless they repeat them,
with metadata as new as the asker's, and no group journal has changed its epoch meanwhile.

## What stays on each node

`connections` guards a node's descriptors, and a client needs one to every node that it uses. The coordinator's time and the cleaner's rate are likewise a node's own.

## The rules in 0.4.0

| | rates | groups, members and their bytes |
|---|---|---|
| Tolerance | 10% over a minute or more | 1%, and whatever several nodes admit within the same tenth of a second or so |
| Each node | Gets what the tenant uses there. Nodes that want more share the rest equally. Shares follow demand within about 2 s. | Counts its own exactly, and what the others last announced. |
| Traffic between nodes | None while the tenant uses under a tenth of an equal share on each node | None while it holds under half of an equal share on each node, or nothing changes |
| A node dies | The others take its share. | What it last announced of each journal counts until another node has loaded that journal, however long that takes. Half of a node's equal share is kept free meanwhile, for what it hadn't announced, so a tenant near its quota may be told to retry. None is dropped for a quota. |
| Nodes are cut off | Each side gets the whole rate. Until a side has found that out, which takes a second for each node tried, its nodes keep their shares, or allow the whole rate if they had none. | What a node last announced goes on counting. A refusal that rests on a silent node is retriable. |

A node that the tenant hasn't used lately lets a second's worth through at once. What that adds up to is repaid afterwards, at no less than half the rate.
A refusal for a group is final only once the other nodes have confirmed what they hold, so room that a deletion frees can be used at once.
[The design](quotas-for-the-whole-cluster.md) has the measurements.
