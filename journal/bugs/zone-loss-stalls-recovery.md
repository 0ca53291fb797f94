# The loss of a Kafka zone stalls recoveries

**Found by.** An independent tester (a model).

**How it showed.** One of three brokers and the dedicated active controller were paused together. A recovering key stayed unavailable or stale for 21 to 23 s after Kafka's failover.

**Cause.** Since the [fix for deposed leaders](deposed-leader-end-offset.md), an end offset needs the controller's confirmation while a broker that is no controller is silent.
A broker that has sent a request to a lost controller forwards no other for 30 s.

**Fix.** None. That fix stays, because it prevents wrong answers and this is only a delay.

**Test.** `reproductions/kafka/zone-loss-stalls-recovery` is expected to fail.

**Cost.** The same fault took 1.1 s before.
