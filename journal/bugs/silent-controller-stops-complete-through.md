# One lost Kafka node stopped `complete_through` and recoveries

**Found by.** An independent tester (a model). The fix of [the deposed leader's end offset](deposed-leader-end-offset.md) caused it.

**How it showed.** The active controller of three combined nodes was paused. Kafka acknowledged writes again after 11 s, but `complete_through` and
recoveries stopped for 23 s more.

**Cause.** While any broker was silent, Braid needed a `DescribeQuorum` that the partition's leader forwards. The duration suggests that the broker
sends it to the lost controller, and forwards nothing until its timeout of 30 s. That was not traced.

**Fix.** The answers of a majority of the known brokers replace the controller's confirmation. If the replicas are too few for that, the other brokers
are asked for the leader epoch too. If all nodes are combined, that majority overlaps every quorum of controllers.

**Test.** `MisleadingBrokerTest.majorityOfBrokersConfirmsOffsetsAndPartitionCountWithoutTheController`, and
`reproductions/kafka/silent-controller-stops-complete-through`, also with `--recovery`.

**Cost.** Most brokers that lose dedicated controllers together are believed again, as before the earlier fix. A [later fix](deposed-leader-end-offset.md#second-fix) narrowed that.

**What remains.** With only two brokers, the loss of one that is also the active controller still causes the delay.

**Failed attempt.** On real processes that delay was 25.1 s. Sending the first `DescribeQuorum` only 5 s after the silence began left it at 25.6 s,
probably because the broker keeps the lost controller's address until a request fails.

**Test of what remains.** The script with `--two-brokers` is expected to fail. `complete_through` was stale for 36.3 s after Kafka's failover, and for 1.0 s with `--control`.
No further fix was attempted. Believing one of two brokers without the controller would accept a deposed leader's end offset again.

**The fix was removed.** A majority of brokers [allowed wrong answers](../kafka-end-offsets.md#the-controllers-confirmation), so the delay is back with any number of brokers.
The test is now `majorityOfBrokersConfirmsNoOffsetsWithoutTheController`.

## The broker's forwarding channel

`NodeToControllerRequestThread` (bytecode of 4.4.0) explains the duration. Each broker caches the controller's address from its start on, and forgets it only after
a disconnection or `NOT_CONTROLLER`. It has one request in flight, with `controller.socket.timeout.ms` (30 s). So no timeout or retry in Braid shortens the wait at
that broker, and the first request through any other broker goes to the old controller too. A broker without an open connection gives up after
`socket.connection.setup.timeout.ms` (10 s), but only if the controller's kernel is silent as well. Controllers close connections that were idle for 10 minutes.

| Option | Verdict |
| --- | --- |
| Take a rising applied offset as proof of current metadata | Unsafe. A lagging broker applies old records at the same pace. |
| Ask the controllers directly | Their listener is usually closed to clients, and has other credentials. |
| **Ask through other brokers after 500 ms** | Built. The high watermark is valid from any broker of the cluster, and the leader must still have applied it. |
| **`controller.socket.timeout.ms=9000`** | Braid's own brokers get it if there are several, and the manual recommends it. A lower value gains nothing, since Kafka fences a broker only after 9 s. |

These are single runs of the script, with the seconds for which `complete_through` stayed stale after Kafka acknowledged writes again.

| Case | Before | After |
| --- | --- | --- |
| The controller is paused, default settings | 19.6 | 20.2 |
| The same with `--socket-timeout` | Not run | 1.0 |
| `--unreachable`, while the other broker still has its connection from the setup | 21.2 | 19.8 |
| `--unreachable`, after that idle connection was closed (`connections.max.idle.ms=8000`) | 20.6 | 2.1 |

With default brokers, a paused controller thus still costs 20 s, and no safe fix in Braid is known.
