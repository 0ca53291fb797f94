# Connections and probes that do not grow with the workers

## Problem

A broker with `max.connection.creation.rate=1` was paused for 8 s under six workers, and the job stalled until the limit was removed. Each timeout closed a connection, and
each new one was given up after 3 s. The broker spent one second on every connection in its accept queue, closed or not, so that queue never drained.

Every worker also probed three random brokers twice a second, with two requests each. That is 12 requests a second for a worker, or 24,000 at 2,000 workers, and a connection from every worker to every broker.

## Connections

| Rule | Reason |
| --- | --- |
| A request's timeout leaves its connection open for up to 60 s, or for 3 s after any other response of that broker. | A paused broker resumes on the connections that it has. A single broken connection is still closed soon. |
| A broker whose last request or connection has failed gets one new connection at a time. | The queue holds at most one connection of each worker. |
| The handshake has 10 s, and doubles twice with consecutive timeouts. It had 3 s. | A connection that is closed in the queue costs the broker as much as one that is used. |
| The delay after a failure starts at 250 ms, doubles twice, and has jitter. It was 500 ms. | Workers that failed together do not return together. |

A longer delay was rejected. A refused connection costs a broker nothing, and the delay adds to every restart of a broker.

With the same limit and pause, the longest stall of a key fell from over 78 s, which was the end of the observation, to 8.3, 8.6 and 8.3 s, in three alternating runs of each. The rules were measured only together, and with the probes below.

## Probes

Coordinators compare the workers that miss Kafka with those that reach it, to tell a cut from an outage.

| Option | Verdict |
| --- | --- |
| Workers without a source or sink probe rarely | Rejected. Between two probes they would count as reaching Kafka, so an outage would revoke every source worker. Their connections would stay too. |
| Only workers with a source or sink probe | Rejected. A cut of the few source workers would look like an outage. |
| The 32 oldest sessions probe too | Rejected. Machines that start together often share a rack. |
| **The 32 sessions with the lowest hash probe too** | Chosen. The sample needs no message, and changes by at most one worker when one joins or leaves. Clusters of up to 32 workers behave as before. |

A heartbeat says whether its worker probes, and only those workers count as evidence. A probe is now one `Metadata` request to the broker that answered last.

| Requests a second, by arithmetic | Before | After |
| --- | --- | --- |
| A worker that probes | 12 | 2 |
| 2,000 workers, of which 32 have sources and 100 have sinks | 24,000 | About 330 |

`KafkaProbeSampleTest` counts the probing workers among 120 simulated ones: at most 40, where all did before. No real cluster of over 32 workers has run with this.

## A broker that stops silently

Its requests waited for their timeouts of 3 or 5 s, wherever Kafka's failover fell between those. Each probe lists the live brokers, so the requests to a silent one now fail as soon as it is missing there.

One of three brokers was paused for 16 s of a window of 22 s. The sinks wrote 14.9 and 13.3 times a second in that window before, and 15.1 and 17.8 times after, against about 35 without a fault.
So one pair shows no gain, and the other about 2.5 s. The probes' delays were 16 s in all four runs, probably because the benchmark's own consumer waits for that broker.

## What remains

- A worker warms its Kafka client up once for each job, or a moved source would first load its classes. That opens about 18 connections, so small workers skip it where larger ones get all sources and sinks.
  Their one probe still opens three, which close after five minutes. The saving was not measured on a cluster.
- A worker outside the sample can get a source or sink although it is cut off from Kafka. It loses that task after 5 s.
- If most of the probing workers are cut off, that counts as an outage, even if they are a minority of the cluster.
