# 2,000 workers on real machines

## The question

Do P1 to P5 hold with 2,000 real workers and 40,000 tasks at 3M events/s, through a burst and a lost machine every 30 s? [Smaller runs](three-million-events.md) had that load and those tasks, but at most 358 workers.
Only this size has 2,000 peers for each source worker, and the real heartbeats of 2,000 JVMs. Stubs on one machine apply no deltas and have no tunnels.

The cluster has 256 machines with 1,786 cores. More machines would start more slowly, and delay their first packets to each peer. Fewer cores would saturate whenever a host steals most of a machine's time.
