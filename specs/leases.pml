/*
 * Majority leases: R12. Once a majority of the coordinators has confirmed a revocation, the
 * revoked worker never holds a lease again.
 *
 * One worker and three coordinator slots. The process in any slot may restart and forget
 * everything, RESTART_COUNT times in all. Slot 0 may also get a replacement, process 3, while its
 * old process keeps running. Any process may pause for any time, and any message may be lost,
 * delayed or repeated. Time advances in ticks, and every timer counts down. A coordinator's clock
 * may run fast, by one tick in a lease period.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK RESTART_COUNT=1 LEASE_FROM_RECEIPT NO_DRIFT_MARGIN SINGLE_GRANT SINGLE_CONFIRMATION CONFIRM_BEFORE_EXPIRY
 * CHECK RESTART_COUNT=1 CONFIRM_AFTER_RESTART GRANT_BEFORE_READ REPLACEMENT_AS_RESTART COUNT_REPLACED_PROCESS
 */

#define LEASE_TICKS 3
#define FAST_LEASE_TICKS (LEASE_TICKS - 1)
#ifdef NO_DRIFT_MARGIN
#define VALID_TICKS LEASE_TICKS
#else
#define VALID_TICKS (LEASE_TICKS - 1)
#endif

#define REPLACEMENT 3
#define getSlot(process) (process % 3)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define decrement(timer) timer = (timer > 0 -> timer - 1 : 0)

/* The object store. */
bool isRevocationStored, isReplacementStored;

/* Each coordinator process. */
bool knowsRevocation[4], knowsReplacement[4], isAdmitted[4];
byte expiryTicks[4];
byte restartCount;

/* A bit for each slot that has confirmed. A confirmation never expires. */
byte confirmedSlots;
#ifdef SINGLE_CONFIRMATION
#define isFenced (confirmedSlots != 0)
#else
#define isFenced ((confirmedSlots & (confirmedSlots - 1)) != 0)
#endif

/* Messages in flight, with the validity that is left to their heartbeat. */
bool isHeartbeatInFlight, isGrantInFlight[4], grantMentionsReplacement[4];
byte heartbeatTicks, grantTicks[4];

/* The worker. */
bool workerKnowsReplacement;
byte slotTicks[4], leaseTicks;

inline readStore(process) {
  knowsRevocation[process] = isRevocationStored;
  knowsReplacement[process] = isReplacementStored
}

proctype Coordinator(byte process) {
#define isRunning (process != 0 || !knowsReplacement[0]) /* A replaced process exits once it knows. */
end:
  process != REPLACEMENT || knowsReplacement[REPLACEMENT];
endLoop:
  do
  :: d_step { isRunning; readStore(process) }
  :: d_step { /* Grants. */
       isRunning && isHeartbeatInFlight && !knowsRevocation[process];
       expiryTicks[process] = FAST_LEASE_TICKS;
       isGrantInFlight[process] = true;
       grantTicks[process] = heartbeatTicks;
       grantMentionsReplacement[process] = knowsReplacement[process]
     }
  :: d_step { /* Confirms. */
#ifndef CONFIRM_BEFORE_EXPIRY
       expiryTicks[process] == 0 &&
#endif
       isRunning && knowsRevocation[process] && isAdmitted[process];
       confirmedSlots = confirmedSlots | (1 << getSlot(process))
     }
  :: d_step { /* Is admitted, once a majority of the old members knows of it. */
#ifndef REPLACEMENT_AS_RESTART
       knowsReplacement[1] && knowsReplacement[2] &&
#endif
       !isAdmitted[process];
       isAdmitted[process] = true;
       expiryTicks[process] = FAST_LEASE_TICKS
     }
  :: d_step { /* Restarts. */
       isRunning && restartCount < RESTART_COUNT;
       restartCount++;
#ifdef GRANT_BEFORE_READ
       knowsRevocation[process] = false;
#else
       readStore(process);
#endif
#ifdef CONFIRM_AFTER_RESTART
       expiryTicks[process] = 0
#else
       expiryTicks[process] = FAST_LEASE_TICKS
#endif
     }
  :: d_step { /* The worker receives this process's grant. */
       isGrantInFlight[process];
#ifdef LEASE_FROM_RECEIPT
       grantTicks[process] = VALID_TICKS;
#endif
#ifndef COUNT_REPLACED_PROCESS
       if
       :: grantMentionsReplacement[process] && !workerKnowsReplacement ->
          workerKnowsReplacement = true;
          slotTicks[0] = 0
       :: else
       fi;
#endif
       if
       :: process != 0 || !workerKnowsReplacement ->
          slotTicks[getSlot(process)] = max(slotTicks[getSlot(process)], grantTicks[process])
       :: else
       fi;
#ifdef SINGLE_GRANT
       leaseTicks = max(leaseTicks, slotTicks[getSlot(process)])
#else
       leaseTicks = max(leaseTicks, min(slotTicks[0], slotTicks[1]));
       leaseTicks = max(leaseTicks, min(slotTicks[1], slotTicks[2]));
       leaseTicks = max(leaseTicks, min(slotTicks[0], slotTicks[2]))
#endif
     }
  od
}

init {
  byte index;
  atomic {
    isAdmitted[0] = true; isAdmitted[1] = true; isAdmitted[2] = true;
    run Coordinator(0); run Coordinator(1); run Coordinator(2); run Coordinator(REPLACEMENT)
  }
end:
  do
  :: isRevocationStored = true
  :: d_step { !isReplacementStored; isReplacementStored = true; readStore(REPLACEMENT) }
  :: d_step { isHeartbeatInFlight = true; heartbeatTicks = VALID_TICKS }
  :: d_step { /* A tick. */
       decrement(heartbeatTicks);
       decrement(leaseTicks);
       for (index : 0 .. 3) {
         decrement(expiryTicks[index]);
         decrement(grantTicks[index]);
         decrement(slotTicks[index]);
#ifndef LEASE_FROM_RECEIPT
         /* An expired grant extends no lease. Dropping it keeps the state space small. */
         isGrantInFlight[index] = grantTicks[index] > 0;
         grantMentionsReplacement[index] = grantMentionsReplacement[index] && isGrantInFlight[index]
#endif
       }
       index = 0
     }
  :: assert(!isFenced || leaseTicks == 0)
  od
}
