/*
 * Majority leases: R12. Once a majority of the coordinators has confirmed a revocation, or the
 * session's end has been reported, the worker never holds that session's lease again.
 *
 * One worker and three coordinator slots. The process in any slot may restart and forget
 * everything, RESTART_COUNT times in all. Slot 0 may also get a replacement, process 3, while its
 * old process keeps running. Any process may pause for any time, and any message may be lost,
 * delayed or repeated. Time advances in ticks, and every timer counts down. A coordinator's clock
 * may run fast, by one tick in a lease period.
 *
 * With SESSION_END, the worker may also end its session or die, and it or its exit watcher reports
 * that. Its connections and its pipe to the watcher may close at any time, and the end of another
 * session may be reported: an earlier one of this worker, or that of the task's waiting successor.
 * A successor starts on a coordinator's notice, without a second write to the store.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK RESTART_COUNT=1 LEASE_FROM_RECEIPT NO_DRIFT_MARGIN SINGLE_GRANT SINGLE_CONFIRMATION CONFIRM_BEFORE_EXPIRY
 * CHECK RESTART_COUNT=1 CONFIRM_AFTER_RESTART GRANT_BEFORE_READ REPLACEMENT_AS_RESTART COUNT_REPLACED_PROCESS
 * CHECK RESTART_COUNT=1 STATE_FROM_PEERS GRANT_INFORMS_WORKER
 * CHECK RESTART_COUNT=0,SESSION_END=1 CLOSED_CONNECTION_FENCES CLOSED_PIPE_FENCES ANY_REPORT_FENCES
 * CHECK RESTART_COUNT=0,SESSION_END=1 REPORT_KEEPS_LEASE GRANT_AFTER_END NOTICE_AT_REVOCATION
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
#define isConfirmed (confirmedSlots != 0)
#else
#define isConfirmed ((confirmedSlots & (confirmedSlots - 1)) != 0)
#endif

/* Messages in flight, with the validity that is left to their heartbeat. */
bool isHeartbeatInFlight, isGrantInFlight[4], grantMentionsReplacement[4];
byte heartbeatTicks, grantTicks[4];

/* The worker. */
bool workerKnowsReplacement;
byte slotTicks[4], leaseTicks;

/* The worker has ended the session, or its process has exited. */
bool hasEnded;

/* The sessions that the reports in flight name. */
#define OWN_SESSION 1
#define OTHER_SESSION 2
byte reportedSessions = OTHER_SESSION;

/* A successor has been told that the session is fenced. */
bool hasSuccessorStarted;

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
  :: d_step { /* Is admitted, once a majority of the old members or the worker knows of it. */
#ifdef GRANT_INFORMS_WORKER
       isGrantInFlight[process] &&
#elif !defined(REPLACEMENT_AS_RESTART)
       ((knowsReplacement[1] && knowsReplacement[2]) || workerKnowsReplacement) &&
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
#elif defined(STATE_FROM_PEERS)
       knowsRevocation[process] = knowsRevocation[(process + 1) % 3] || knowsRevocation[(process + 2) % 3];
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
#ifndef GRANT_AFTER_END
       !hasEnded &&
#endif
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

proctype SessionEnd() {
end:
  do
  :: d_step { /* The worker reads its revocation, and reports the end itself. */
       isRevocationStored;
       hasEnded = true;
#ifndef REPORT_KEEPS_LEASE
       leaseTicks = 0;
#endif
       reportedSessions = reportedSessions | OWN_SESSION
     }
  :: d_step { hasEnded = true; leaseTicks = 0 } /* The process exits. */
  :: d_step { /* The pipe closes, and the watcher asks the kernel whether the process has exited. */
#ifndef CLOSED_PIPE_FENCES
       hasEnded;
#endif
       reportedSessions = reportedSessions | OWN_SESSION
     }
#ifdef CLOSED_CONNECTION_FENCES
  :: d_step { isRevocationStored; hasSuccessorStarted = true }
#endif
  :: d_step { /* A coordinator takes a report. */
#ifdef ANY_REPORT_FENCES
       reportedSessions != 0;
#else
       reportedSessions & OWN_SESSION;
#endif
       hasSuccessorStarted = true
     }
  :: d_step { /* A coordinator sends its notice. */
#ifndef NOTICE_AT_REVOCATION
       isConfirmed &&
#endif
       isRevocationStored;
       hasSuccessorStarted = true
     }
  od
}

init {
  byte index;
  atomic {
    isAdmitted[0] = true; isAdmitted[1] = true; isAdmitted[2] = true;
    run Coordinator(0); run Coordinator(1); run Coordinator(2); run Coordinator(REPLACEMENT);
#ifdef SESSION_END
    run SessionEnd()
#endif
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
  :: assert(!(isConfirmed || hasSuccessorStarted) || leaseTicks == 0)
  od
}
