# Reads without a full mesh

## The problem

Any worker takes HTTP reads, and connected to the worker of every owner. With 2,000 workers that is two million TLS connections, and a batch of
100 keys costs the reading worker about 200 packets. On 96 saturated workers the median batch took 2 s, and 20% of the keys were `unavailable`.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Forward the HTTP request to a source worker | The source workers would parse and format all reads, which is most of a read's cost, and hold all waiting reads. One reply cannot show whether the forwarder is silent or a key is recovering, so a second protocol of probes is needed. |
| Forward the encoded read, and run `ReadRouter` there | One reply packet for each read. But the memory of waiting reads, their eviction and their timeouts would be on another worker than their limiter, and a repetition would start the whole read again. |
| Dedicated relay workers | They need connections of their own to all owners, and a placement. |
| Relay single messages, without state | Chosen. The reading worker keeps all state, so timeouts, evictions and partial results are unchanged. To P2 and P5 a relay is a network that delays and loses messages, which the protocol already permits, so no rule and no model changed. |

A relay flushes at most every 4 ms, so the replies of a batch return in few packets: one or two in `ReadRelayScheduleTest`, where they were one for each
owner's worker. An idle relay flushes at once.

## A silent relay or a silent owner

A read cannot tell which of the two is silent. Falling back to a direct connection would make all workers dial a paused owner. Marking the relay as failed
would make a paused owner exhaust all relays. So the probe that already followed an unanswered query now takes another relay, and only its reply changes
anything. That also covers a relay that is cut from one owner. In the simulation a paused relay delays one read by under 130 ms, and two lost ones by under 230 ms.

Two cases needed more:

- A read with a timeout of at most 100 ms ends before its probe, so such reads alone never left a paused relay. A read that times out now sends a last probe.
- A probe on another connection overtakes a large reply, so a slow link would get a copy of the reply every 100 ms, as in [an earlier bug](bugs/export-floods-worker-link.md).
  The delay before a change of the relay therefore doubles. Exports stay direct.

## On real processes

34 workers shared four cores, with C1 only and no input. Batches of 300 keys through every worker were exact, and took 40 to 73 ms at the median. The workers'
sockets rose from 1,465 to 1,466, and from 1,425 to 1,429 in a second run. Direct reads were not run beside them. With one of four relays paused, three rounds of 30 reads
at ten a time were exact, and took at most 505, 374 and 824 ms. The cores were saturated, and the last round probably overlapped that worker's failover.

## Slow owners in the run of 272 workers

On saturated machines, some owners' events took 25 to 55 s over HTTP and at most 15 s in the topic. The suspects were a queue of stale queries and the limiter. But no read
was refused, and the driver read only with `timeout_ms=100`. An owner with a longer round trip then answers each read after its end, and P2 forbids giving that reply to
a later read. So the driver measured when the round trip next fell below 100 ms. It now also polls with 500 ms and 2 s. This diagnosis comes from the code and the driver's log,
and no run has confirmed it.

Such a reader also adds load where it is least affordable: each of its 40 reads a second costs a slow owner a query and a probe, or two probes.

## Not measured

The threshold of 32 workers is a guess: a relay adds two hops to each read, and below that size a mesh has at most 31 connections for each worker.
The CPU time that relaying takes from source workers is unknown, and nothing but the priority inbox's time slice bounds it.
