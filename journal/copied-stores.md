# Clusters on a copy of the store, and the settings of result topics

## A copy of the store

A copy has the original's cluster id, job names and transactional ids. The sinks of the two clusters fenced each other 490 times in
20 s, and each took that for a late predecessor.

| How to tell the copy from the original | Problem |
| --- | --- |
| The topic has rows that the store does not know | So it has after any crash, because checkpoints are lazy. |
| A lease or a counter in Kafka | Whoever starts first wins, so a copy that starts while the original is down would stop the original. Transactional ids also expire. |
| The inode or the modification time of an object | Some file systems do not keep them stable, and a false alarm stops production. |
| **The store's URI, kept with each result topic** | Chosen. All nodes must already agree on it, and the check sends no request. |

A move looks exactly like a copy, and only the operator knows that the original is gone. So it takes `braid repair --take-over`,
which still refuses while the partitions grow.

The URI misses three cases, for which the writer has two further checks:

- **A store of an earlier release** names no owner, and trying an upgrade on a copy is a likely slip. Such a writer first watches its
  partitions, and stops if they grow in four successive seconds. That delays the first start after an upgrade by one second.
- **A copy with the same URI** on another machine or endpoint, and **an original that returns** after a takeover. A writer that is
  fenced more than five times gives way after a time that grows with its worker's uptime. A fixed count would stop both sides.
  In one run at 200 events/s, a returning original's four sink tasks stopped after 133 fences in all, and the topic stayed exact.

## Cleanup settings

Refusing every existing topic with `cleanup.policy=delete` would break everyone who creates a topic only to choose its partition
count. Overriding a policy that somebody set on the topic would be a surprise. So Braid changes inherited settings, and refuses
explicit ones.

Earlier releases created the topics of windowed views as `compact`. Adding `delete` alone would have activated the broker's default
retention of 7 days, and deleted rows that users may treat as their archive. An upgrade therefore sets `retention.ms=-1` unless the
topic has its own. New topics keep rows for 7 days after their window has expired.

Correcting the settings does not bring back rows that Kafka has deleted. So a coordinator that sees the correction raises the sink
tasks' rebuild count, as a repair with a new topic does. The owners then send every row, and the sink leaves out those that the topic
still has.
