# Unconfirmed rows during a sink outage

## The problem

R10 makes an owner keep the keys that its sink has not confirmed. The first version pinned their
rows in memory and listed the keys in every checkpoint. That is bounded only by the state's size, so
it breaks "an outage fills no memory". A sink that has stopped for good, because its topic gained
partitions, would in the end exhaust the heap, and the restarted owner would pin the same rows again.
This was found by reading the code, not by a failure.

## Options

| Option | Why not |
| --- | --- |
| Stop the owner's input when memory is full | HTTP reads would then depend on the sink, against P3. |
| Write lists of keys to the object store | A key is in many lists. Sending it for each repeats a version, so each row needs a flag anyway. |
| Send every row once the sink is back | The sink would have to read the whole topic to leave out unchanged rows. |
| Always keep the flag in the row, with no list | Every recovery would need a scan of runs that are still downloading. |
| A mark in the row, only past a limit | Chosen. The usual path is unchanged. |

The mark is a counter, so it can be set on a row whose value is not loaded, and sending the row
subtracts what it reads. It is the row's last word, and runs omit trailing zeros, so it costs 8
bytes a row in memory and nothing in the store.

The limit applies only when the sink is stalled or memory is short. A plain limit would make a job
with a commit interval of 10 s spill in normal operation.

## What failed

The first scan was abandoned whenever its edge spilled another row, since the spill could then not
end with that scan. Under constant memory pressure no scan ever finished, and some rows never reached
the topic: 3 of 3,000 simulation seeds (1201, 2159 and 2406 on that code) failed
`ExactlyOnceChecker`. Now a scan always runs to its end, and gets a share of every frame. After that
0 of 4,000 seeds failed, of which 613 spilled.
