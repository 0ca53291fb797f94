# A job that does not deliver

## Problem

A job's state was a summary of its tasks' life cycles, and a task that retries without end is still running. With the broker paused and
the store away, the status said `running` with a lag of 0, because the lag was measured against the last end offset that Kafka had told.
A sink that kept initializing even made the job `starting` again.

## Who finds the cause

| Option | Verdict |
| --- | --- |
| New task states in the reports to the coordinators | Every task needs timers, and an outage of Kafka sends thousands of reports at once. Planned moves, which depend on task states, would change too. |
| The workers' probes of Kafka and the store | They miss a single blocked or leaderless partition. |
| **Problems in the statistics that the coordinator polls** | Chosen. A task only remembers since when it has waited, and compares when it is asked. The protocol and the simulation's traces stay the same. |

The price is that the job list and the metrics use the last poll, which is up to 10 s old.

Two causes, `source_stalled` and `sink_stalled`, only say that nothing moves. They cover what nobody has thought of, and are hidden
while another cause or a recovery explains them. A job that is merely behind is not degraded, since every new job starts that way.

`DeliveryProblemTest` found that a sink whose commits time out was never `sink_stalled`. The owner measured the time since the edge
could last take a frame, and each retry's new subscription reset it. It now measures from the last confirmation, or from when the
edge last had nothing to send.

## How far a result topic is behind

A time for each unconfirmed row would cost memory, and rows that are spilled to the store have none. The time since the queue was last
empty grows without bound under a steady overload, although rows keep arriving. But each unconfirmed row already carries the result
offsets that were confirmed when it changed. An owner therefore samples those offsets with their times, and compares them with the
lowest that any row still carries.
