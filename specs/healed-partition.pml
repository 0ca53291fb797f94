/*
 * Leases in a partition beyond which the coordinators are replaced, and after it heals: R12. Once the
 * takeover has fenced the worker, the old side grants it no lease.
 *
 * The old majority is one process. It and the worker lose the store and Kafka at the same moment, and
 * a takeover may begin at any time in that partition. The two services return in any order. The
 * assumption: if Kafka is first, a read of the store succeeds within RECONNECT_TICKS. SLOW_RECONNECTION
 * removes it. A tick is a third of the takeover delay. Pauses are left to takeover.pml.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK REFUSAL_TICKS=12 GRANT_IN_PARTITION GRANT_ONCE_KAFKA_RETURNS SLOW_RECONNECTION SLOW_DETECTION
 */

#define LEASE_TICKS 1
#define DELAY_TICKS 3
#ifdef SLOW_DETECTION
#define SILENCE_TICKS (DELAY_TICKS + 2)
#else
#define SILENCE_TICKS 2
#endif
#ifdef SLOW_RECONNECTION
#define RECONNECT_TICKS REFUSAL_TICKS
#else
#define RECONNECT_TICKS (REFUSAL_TICKS - 2)
#endif
#define decrement(timer) timer = (timer > 0 -> timer - 1 : 0)

bool isKafkaReachable, hasReadStore, isTakeoverStored, hasHeartbeatInTick;
byte silenceTicks, refusalTicks, reconnectTicks, leaseTicks, fenceTicks;

#define isPartitioned (!hasReadStore && silenceTicks >= SILENCE_TICKS)
#if defined(GRANT_IN_PARTITION)
#define isRefused false
#elif defined(GRANT_ONCE_KAFKA_RETURNS)
#define isRefused isPartitioned
#else
#define isRefused (refusalTicks > 0)
#endif

init {
end:
  do
  :: d_step {
       !isTakeoverStored && !isKafkaReachable && !hasReadStore;
       isTakeoverStored = true;
       fenceTicks = DELAY_TICKS + LEASE_TICKS
     }
  :: d_step { /* Kafka returns. A cut that was too short to be reported is only a store outage. */
       !isKafkaReachable && (refusalTicks > 0 || hasReadStore);
       isKafkaReachable = true;
       silenceTicks = 0;
       reconnectTicks = RECONNECT_TICKS
     }
  :: d_step { hasReadStore = true; refusalTicks = 0 }
  :: d_step { /* A heartbeat. A process that has read the takeover has exited. */
       hasHeartbeatInTick = true;
       refusalTicks = (isPartitioned -> REFUSAL_TICKS : refusalTicks);
       leaseTicks = (isRefused || (hasReadStore && isTakeoverStored) -> leaseTicks : LEASE_TICKS)
     }
  :: d_step { /* A tick. */
       hasHeartbeatInTick && (!isKafkaReachable || hasReadStore || reconnectTicks > 0);
       hasHeartbeatInTick = false;
       silenceTicks = silenceTicks + (!isKafkaReachable && silenceTicks < SILENCE_TICKS);
       decrement(refusalTicks);
       decrement(reconnectTicks);
       decrement(leaseTicks);
       decrement(fenceTicks)
     }
  :: assert(!isTakeoverStored || fenceTicks > 0 || leaseTicks == 0)
  od
}
