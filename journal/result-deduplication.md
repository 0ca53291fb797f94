# Writing each version to the result topic once

## The problem

Versions must strictly increase in a result topic. After a restart of either end, an owner sends
rows that the sink may have committed already.

## Options

1. **The sink remembers the last version of each key.** That is a hash lookup for every row, and
   memory for all keys written since the oldest checkpoint of any owner. A restarted sink must read
   the topic anyway, so there would be two mechanisms.
2. **The sink checkpoints.** It would have to do so before each commit, or read the topic anyway.
3. **The sink reads the topic on every new subscription.** Within one subscription an owner sends
   each version once, so only the opening snapshot can repeat a row. The steady state needs no
   lookup and no memory. Chosen.

The first sketch of option 3 read from the owner's checkpointed offset to the end of the topic. For
an owner that was down for ten minutes, that is ten minutes of other owners' rows: about 66M at
110,000 rows/s. A live sink knows where its last transaction with rows of that owner ended, so it
stops there.

## Stop-and-wait on row edges

Each edge has one unconfirmed frame. The owner's set of changed keys then does the combining, a
slow sink needs no credit scheme, and only one set of rows is ever in flight. If owner and sink each
had a 100 ms timer, the worst row would wait for both. So only the sink has one: it confirms at its
tick, the owners answer at once, and their frames share a transaction.

## Owners use Kafka's hash

With an independent hash each of 19,000 owners has rows for each of 250 result partitions, and one
owner's restart makes 250 sinks read their partitions. With `murmur2(key) % aggregateCount` and a
count that is a multiple of the partition count, it is one sink. Murmur2 has only 32 bits, and the
keys of one owner share their residue, so tables use a second, 64-bit hash. Murmur2 is computed for
each combined delta, not for each event.
