# Rankings and reads by prefix

The top 100 sellers, and one seller's items, needed an export of the whole view. Neither read may ask every owner,
and neither may show a lower version than a point read.

## The top rows

| Option | Outcome |
| --- | --- |
| A second stage that receives rows | Rejected by reasoning. It needs a task kind and retractions, and its copies can be older than a point read. |
| Ask every owner on each read | Rejected by reasoning. The cost of a read grows with the job. |
| A heap of exactly N keys on each owner | Rejected by reasoning. After a refund it lacks the runner-up. |
| Poll with a threshold score | Not built. The first round has no threshold, so every owner would send N keys. |
| Poll with a key count for each owner | Chosen. An owner's last key is its bound, and the count grows only where that key is among the first N. |

Only keys are ranked. The rows come from ordinary reads, so P2 and P5 need no new argument. The ranker is soft state on
an event loop, so nothing is fenced or stored. Owners collect changed keys in a set and read them once for each round,
which leaves one hash insertion on the path of a delta, and one null check in a view without a ranking.

## One prefix

A prefix's keys must share owners and a range of the store's hash order. Passing a hash function for each view through the
store, the sinks and the import would have let any forgotten caller misplace keys silently. A header in the key, with a
first byte that UTF-8 never has, keeps `KeyHash` and `KeyRouter` static, for one predictable branch in each.

The prefix gets 12 bits of the hash. Tables index by the upper 32 bits, so with 32 bits all of a seller's items would
collide, and with 16 bits a table would degrade from about 49,000 items on. With 12 bits that limit is about 786,000 by
calculation, and a read scans 1/4,096 of an owner's state besides the prefix. Neither limit was measured.

[ranking-budgets.md](ranking-budgets.md) has the later limits on memory, scans and polls.

## Mistakes

- The owner first kept the view's plan from its start. An update can append an output column without a restart, so
  it now takes the current plan.
- Reads by prefix first went directly to the owners, which would have connected every pair of workers. They take the relays now.

## Measurements

[The manual](../docs/rankings.md#measured-latency) has the latencies. All 12,120 timed replies equalled sums that a Python script computed from the same
events. The client was closed-loop, so the figures say nothing about stalls under load. The cost of a ranking for ingest, and that of the
header's branch for other views, were not measured.
