# Cuts, starvation and slow workers

## The problem

On 30 machines, three workers that lost the other 27 delayed keys for the whole 60 s of the cut. From the code, there were four causes:

- A link was reported only after a silent ping and a failed attempt to connect, so after about 3 s.
- One worker was revoked at a time, and none during a back-off of 10 s that doubled. That gives the 30 s for three.
- **Only the last revoked address was excluded.** The earlier ones had rejoined empty, so placement preferred them for the next one's tasks. That is why
  the stall outlasted the three revocations. With two of five local workers cut off, keys were late for all 153 s of the cut, through 20 restarts of 17 tasks.
- The detection lived in the transport, which the simulation does not run.

With 20 workers and a broker on 2 cores, seven healthy workers were revoked in one run. In three workers' logs the first answer from Kafka took 28 to 38 s, and those that got it
first counted as proof against the rest.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which links to probe | All pairs cost 4M probes a round at 2,000 workers. With only the used links, a cut is a star around a worker with sources, and that worker is blamed. | Used links when they fall silent, and 16 neighbors on a ring, under a fixed budget |
| Whom to exclude | The highest count of broken links blames the same worker. An exact maximum clique is NP-hard. | A greedy vertex cover, by the share of a worker's links that is lost |
| How to report | Separate messages expire seconds after a cut has healed. | The whole health in each heartbeat |
| Where the quarantine lives | In the stored state it needs writes, and the worker must supply the proof anyway. | In the worker. A restart resets the period, but a new process needs a proof too. |
| How to see starvation | Run-queue time is high on any busy machine with 2 cores. | The time that a queued action waits for each thread, and stolen time |

## Results

All are single runs. The local ones shared a busy machine, so their times are only hints. Times are the worst delay on the path, over HTTP / in the topic.

| Fault | Before | After |
| --- | --- | --- |
| 2 of 5 local workers cut off | The whole cut | 2.5 / 3.3 s, and 2.5 / 2.9 s |
| 1 of 5 without Kafka | 5.2 / 5.2 s | 2.8 / 3.3 s, and 2.6 / 2.9 s |
| 1 of 5 with 200 ms of delay | Not run | Relieved after 5.3 s |
| 20 workers on 2 cores | 7 revoked | None in three runs |
| 3 of 30 machines cut off | 61 s | 2.7 / 3.2 s |
| 10 of 30 and a coordinator | The whole cut | 5.9 / 6.4 s. One write revoked all ten after 1.9 s. |
| 1 of 30 without Kafka | 5.5 s | 2.2 / 2.6 s |
| 1 of 30 with delay and loss | Never relieved | Named after 7.4 s |

The runs on 30 machines had the first version, without the corrections below.

## What the first version got wrong

| Failure | Cause | Change |
| --- | --- | --- |
| A healthy worker was revoked just after a cut of 1.3 s. | Connections resume one by one, and the last ones happened to share that worker. | A healed link lengthens the timeouts of both ends. |
| Workers of an evenly starved cluster were relieved, then revoked. | I had assumed that all would lag alike. Those with tasks lag many times more than the median. | Lag counts only while the median is low. |
| One of two runs on 2 cores still revoked a worker. | The *broker* was starved, and kept one worker after another waiting. | Four times the timeout while most workers have lately reported the service |
| 30% loss went unnoticed. | The lower quartile of round trips is that of packets without loss. | The median over the neighbors of each one's higher of two samples |
| A quarantined worker refused all reads for 2 s while another worker failed. | Any silent peer made it count itself as cut off. | It takes most peers, or one for 5 s. |
| Kafka flapped with outages of 1.6 s, and nothing moved. | Each answer reset the silence. | A second long silence counts. |

The same idea failed for links between workers. A timeout of 800 ms in a third outage did not resolve a cut with 1.4 s down and 0.4 s up, and was dropped. The probable
cause is that a link is not busy again after so short a time, so its next silence starts only with the idle probe.

## Flapping links

That cause was right. A link now stays busy for 4 s after a silence, and the worker reports it as flapping after two. Its third silence has a timeout of 700 ms: one round more than
the threshold for a report, so that the other ends have reported too and the right side is blamed. The short timeout does not apply if either end has stalled, is saturated, or has had
another link heal during that silence, which is how a healthy worker was once revoked. `FlappingLinkTest` resolves cuts of 0.9 s down and 0.9 s up, 1.4 and 0.4, and 1 and 2, each in
the third outage. This has run only in simulated time. Outages under 700 ms still move nothing.

## A cut from one broker

| Option | Result |
| --- | --- |
| Probe every broker from a sample of workers | Not built. The cut worker must probe it too, so connections would grow with workers times brokers. |
| Move a task whose partition is unreachable | Not built. A broker's death would restart its tasks, and break P4. |
| Treat each broker as a service, whose probers are the workers that use it | Chosen. Their normal responses are the evidence, so a healthy cluster sends no probe. |

A write can wait 30 s for a dead follower while other workers' fetches succeed. So only unanswered probes count as silence. A worker that has never reached the broker reports nothing, because a
broker's limit on new connections would otherwise get the last workers revoked. The connector's side ran against a real broker (`BrokerSilenceIT`), and the revocation only in simulated time.
