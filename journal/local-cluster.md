# The launcher and the local cluster

## Problem

Fault tests need nodes that are real processes, that outlive the command that started them, and that a later command can
find, kill and start again. The same checkout is rebuilt while they run.

## Finding a process again

| Option | Outcome |
| --- | --- |
| A supervisor process that owns the nodes | Rejected: one more process that a test can kill, and scripts want to signal pids themselves. |
| The stored pid alone | Rejected: after a reboot it may belong to anything. |
| The pid and its start time | Rejected: an unreaped process keeps both, and containers often have no reaper. |
| The pid, and the pid file's path as a JVM argument | Chosen. An unreaped process has an empty command line, so it counts as gone. |

I assumed that an empty command line also meant closed sockets. A test that bound a killed worker's port right after the
kill got `Address already in use`: the command line goes first. A kill now waits until the process is reaped or its ports
are free.

## Ports

A job's plan holds Kafka's address, so a cluster keeps its ports. Binding port 0 gives ephemeral ports, which any outgoing
connection may take while a node is down. So ports come from 10000 to 32767. Clusters that start together cannot see each
other's choice. By calculation, two sets of 16 scattered ports collide in 1.1% of cases and two consecutive ranges in
0.14%, so a cluster takes a range.

## Builds

The launcher builds with the checks off. In `target/classes`, those classes could make the next `mvn verify` skip the
compiler and with it the linter, and a system test that runs `bin/braid` would rewrite the jars under its own JVM. So the
launcher has its own output directory, and moves the jars to a directory that is never modified.

The first version compared modification times, and started `braid --version` in 0.39 s. That misses a file that is copied
in with an old time, and rebuilds at every command if a time lies in the future. The present one names each build by a
checksum of the sources. It measured 0.66 s, but at a load average of about 50, so the two figures do not compare.

## Garbage collector

A lease lasts about 1 s, so a pause must stay far below that. I chose G1 with a goal of 30 ms without comparing
collectors: the parallel collector has no bound on a full collection, and ZGC on JDK 17 has no young generation for the
fetch buffers. During most of the two acceptance runs with 20M events, GC logging on the 8 workers recorded 118 pauses,
with a median of 12 ms and a maximum of 46 ms, and no full collection. The collectors' CPU cost is still to be compared.
