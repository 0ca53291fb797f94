# Several topics in one source

## Problem

Clicks, carts and payments usually have a topic each. A job read one topic, so users needed another processor to copy them into one.

## Design

The protocol knows only source indexes. `SourceLayout` maps each index to a topic and a partition, so cursors, checkpoints and packets are unchanged, and
a job with one topic stores what it stored before. These options were compared by reasoning, and only the last was built.

| Numbering | Outcome |
| --- | --- |
| All partitions of one topic, then those of the next | A partition that the first topic gains would shift every later index, and with it the meaning of stored cursors. |
| `partition * topicCount + topicIndex` | It never shifts, but topics of 200 and 2 partitions would leave 198 indexes without a partition, for which every receiver keeps a cursor. |
| An append-only list of ranges | Chosen. An index depends on the order in which topics grew, so whatever Kafka describes is arranged by the job's list before it is used. |

The ids of the topics are one joined string, like their names. Every check that the input is still the same thereby covers all topics without a change.

## Where one topic was assumed

- A source withheld `complete_through` while its topic had more partitions than the job had sources. With several topics that is almost never true, so an added
  partition would have gone unread behind a time that claims it. The comparison is now within the topic, and a mutation restores the old one.
- An update reads the start offsets of an added view before it is stored, and the job can gain partitions in another order meanwhile. The update therefore carries its own list.
- A copy of a store records the input's end offsets when it takes over a result topic. A partition that the job does not list has no index yet, so that step is repeated until it has one.
- A recreated topic began a new generation of offsets in every source. Now only its own sources do, and the others do not restart.

A topic cannot be added by an update, because `complete_through` and expired windows have already passed its records. A column with a record's topic is not built.

An independent test found that `submit --from` took the same topics in another order for replacements, and advised `--resume-from earliest`, which would have
counted all of them twice. It now refuses a known topic id in another position.

## Measurements

Two workers on four shared cores worked off the same events in one topic of 6 partitions and in three topics of 2, in alternating runs on the same JVMs.
Times are seconds from `braid submit` until the total was complete, and every total was the same. The first runs include the JVMs' warm-up.

| Events | One topic | Three topics |
| --- | --- | --- |
| 9 million | 11.3, 4.6, 3.5, 2.7 | 6.3, 4.1, 3.3, 3.1 |
| 3,000 | 1.0, 1.1, 1.2 | 1.2, 1.1, 1.1 |
