# The black-box check

The simulation and the product share their authors' assumptions, and the simulation has no real sockets, processes or
Kafka. So this check was written from the promises and the manual alone. The implementation was first opened after the
checker had passed its first runs. [docs/black-box.md](../docs/black-box.md) is its manual.

## What a client is promised

| Claim | Stated in | Covered by |
| --- | --- | --- |
| Every acknowledged event is counted, over HTTP from every worker and in the topic | P1 | `ExactlyOnceChecker` |
| No event is counted twice, and `version` is the number of events | P1, P2 | `ExactlyOnceChecker`, on every row |
| A rejected record is in no view, and once in `rejected_count` | P1, sql.md | `NeverWrongChecker`, `ExactlyOnceChecker` |
| Each later row of a key covers a superset | P2 | `ForwardOnlyChecker` |
| A version never decreases, whichever node is asked, also against the topic | P2 | `ForwardOnlyChecker` |
| Versions strictly increase for a `read_committed` consumer | P2 | `ForwardOnlyChecker` |
| A 200 is at least `min_version` | http.md | `ForwardOnlyChecker` |
| Events off a failed path are published within 2 s of normal | P3 | `IsolationChecker` |
| While a source is down, keys publish the other partitions | P3 | `IsolationChecker`, `source-held` |
| A sink delays only its own result partition | P3 | `IsolationChecker`, `sink-killed` |
| A lost coordinator has no effect | promises.md | `IsolationChecker`, `LocalRecoveryChecker`, `coordinator-lost` |
| Without a majority nothing is published, and the job resumes exactly | promises.md | `majority-lost` |
| Without the store, running tasks keep publishing | promises.md | `IsolationChecker`, `storage-outage` |
| A recovery restarts no other task, and an epoch rises only with a restart | P4, http.md | `LocalRecoveryChecker` |
| A recovery reads only that task's saved state | P4 | `local-recovery` |
| A row is the exact aggregate of acknowledged events, never of aborted or open transactions | P5, kafka.md | `NeverWrongChecker` |
| An unsplit key's row is a prefix of each partition | P5 | `NeverWrongChecker` |
| A recovering key is unavailable, never zero or absent | P5 | `NeverWrongChecker` |
| A key without events is absent | http.md | `NeverWrongChecker`: any row of it covers an unsent event |
| Every event acknowledged before `complete_through` is included | P5 | `NeverWrongChecker` |
| `complete_through` is within 2 s on a healthy cluster, also with idle or added partitions | the HTTP interface | `IsolationChecker`, `partitions-added` |
| A batch is in request order, and one unavailable key does not fail the others | http.md | `NeverWrongChecker` (invalid replies), `IsolationChecker` |
| A 503 has `Retry-After`. A running job is never "not found". Keys are percent-encoded. | http.md | `NeverWrongChecker` (invalid replies) |
| A result record has the key's UTF-8, in the default partitioner's partition | sql.md, architecture.md | `NeverWrongChecker` (invalid replies) |
| Data directories may be deleted, and nodes start in any order | cli.md | `erase-*` and `kill-all`, with all checkers |
| Broker restarts and leader changes only delay a job | kafka.md | `*-kafka-leader`, with all checkers |
| A task that fails in a backlog is readable before the backlog ends | R7 | `backlog` |
| Deleted offsets, a recreated or compacted input, and added result partitions stop the tasks concerned with the cause | promises.md | One scenario each |
| A truncated partition, a recreated result topic, a corrupt checkpoint, a store without conditional writes | promises.md | Not covered |
| Clock drift and jumps | promises.md | Only with `record` on machines whose clocks are changed |
| Cancel and resume, the limits, the SQL dialect, the `Origin` check | cli.md, http.md, sql.md | Not covered |

## How a row names its events

| Option | Why not, or why |
| --- | --- |
| Compare final counts | A lost and a doubled event cancel out, and no intermediate row is checked. |
| A count and a checksum for each partition | It decides an unsplit key, whose row is a prefix. A split key's row is a union of several prefixes that depend on the product's sampling, so the checker would have had to copy the routing. |
| A base-4 digit for each event | Exact, but a 64-bit column holds 31 events. |
| One bit for each event, and `version` | Chosen. A sum of powers of two has as many bits as terms only if no term repeats, so one bit is as exact as a digit. 48 columns hold 2,976 events of a key. |

A key is therefore short-lived, which suits hot keys: one is hot for several blocks of offsets, cools, and is replaced.
Events in bulk, for backlogs and bursts, have only a count and a checksum of random amounts, which are compared at the
end.

Rows are stored as ranges of indexes. At first aborted and invalid events took their indexes in sequence, which cut each
row into up to a hundred ranges: a run of 230 s left 634 MB. They now take indexes from the top.

## Network cuts

Network namespaces cut at the IP level, but need privileges that a build should not ask for. Proxies need none. All nodes
share the advertised addresses, so a proxy finds its client's process through `/proc`. A cut holds bytes back instead of
dropping them, because TCP would retransmit. Its effect is that old messages arrive after the repair.

## Overload or violation

The machine had 32 cores and a load average of 45 to 110 from other work. A starved worker can miss its lease, and a
starved reader sees events late, so P3 and P4 have their own exit code. Each of their examples carries the lateness of a
10 ms timer in the recorder. That evidence never turns a failure into a pass.

