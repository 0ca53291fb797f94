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

The URI misses a copy with the same URI on another machine or endpoint, an original that returns after a takeover, and a store of an
earlier release, which names no owner. At first only the writer looked for those: when it is fenced more than five times, it gives way after a
time that grows with its worker's uptime. In one run at 200 events/s that took 133 fences, and until then both clusters wrote, so versions
could fall. That check remains as the last one.

## Claims

Kafka is all that the two clusters share, so each sink has a claim there, with a generation that the cluster's state also holds. The
objection above, that whoever starts first wins, now applies only to a copy with the same URI, which nothing can tell from a move.

| Where the claim is kept | Problem |
| --- | --- |
| A record in the result topic, or a topic of its own | Consumers would see it, or it needs new permissions. |
| The metadata of a group offset | The permission is optional, and there is no compare-and-swap. |
| **Transactional ids without transactions** | Chosen. The first registration of an id is a compare-and-swap, and each further one raises an epoch that others can read. |

1. A copy's coordinators have new identity tokens, so it starts with a takeover. That write marks every claim as unverified. A restart,
   or a replacement of one coordinator at a time, changes no claim and waits for nothing.
2. A coordinator with an unverified claim registers the *challenge* id every second. The holder's coordinators read that id every second, and
   answer by registering the *holder* id. Renewing without a challenge would add a line to the broker's log for each sink and second.
3. After four answers the claim is stored as in use. Fewer can come from the cluster's own surviving coordinators. After six rounds without
   an answer, the coordinator takes the next generation's *lock* id, stores that generation, and registers its holder id.
4. A cluster that finds a later generation's holder id stores its claim as superseded. A lock without a holder is skipped, so a crash or a
   lost reply in step 3 needs no operator. The holder registers all earlier generations every hour, so that they do not expire.
5. A sink task registers its generation's holder id if that is missing, and checks that the next generation's lock does not exist, before and after each initialization of its producer.

**An earlier release** answers no challenge. Version 0.2 commits group offsets every 10 s, but its workers do so without a lease, so a rolling upgrade would
look like a copy, and version 0.1 leaves no trace while it is idle. So a sink task on such a store starts without a producer. Once it has rows to write, a
running original has them too. The task fails if its partitions grow within 5 s and a commit interval. Otherwise it registers the *adoption* id, and
the coordinators acquire the claim. Until then the copy registers nothing, so a trial on a copy does not block the real upgrade.

**Control messages** were a second path between the two. The copy's coordinators find the original's addresses in the state, and have its cluster
id and URI, so the original accepted their changes and confirmations. A coordinator now takes those only from addresses in its own state.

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
