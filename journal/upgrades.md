# Testing upgrades

## Problem

The first release's stored state must open in every later version. Golden bytes of single formats existed, but nothing showed
that a whole job continues from them.

## The stored sample

A store alone is not enough. The job names its topics by Kafka's ids and holds offsets in its result topics, so a fresh broker
counts as a recreated topic. The sample is therefore a whole cluster directory, with the broker's data: 185 KB compressed.

| Difficulty | Solution |
| --- | --- |
| The plan holds the broker's port, and tests run in parallel. | The test replaces the ports' digits in the cluster state, and its checksum. It uses none of the product's codecs for that. |
| Code that ignored the checkpoints would also become exact, by reading the topic again. | The test first deletes 1,000 offsets of each partition. |
| The broker would delete the records once they are a week old. | The recording turns retention off. The first recording had missed this. |
| Checkpoints come only every 30 to 60 s. | Each drain forces one. Eight drains give several runs and compactions in a minute. |

## Nodes of two versions

The handshake has changed since the first release, so the versions refuse each other, and both log the two version numbers.
`UpgradeIT` replaces the nodes one by one all the same, under load, because someone will. In one run, the last replacement
ended 6 s after the first, all tasks ran a second later, no version fell, and all totals were exact. Such an upgrade is
safe, but it is an outage, and the manual says so.

## SIGTERM

A worker first drained through the public route, which names a worker and not its session. It now asks with a control message, and
[stops all jobs](final-checkpoints.md#stopping-a-cluster) if no other worker takes its tasks.

## Consumer-group offsets

Lag tools would look best with the source's position. The committed offset is instead the lowest that a recovery may read, so
a tool that compares it with retention gives a true answer. `OperationsIT` deletes everything below it, kills all workers,
and checks the totals. The sources' workers commit it, which costs the coordinators nothing.
