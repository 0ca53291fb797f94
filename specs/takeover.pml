/*
 * The takeover, which replaces R12's admission when a majority of the coordinators is
 * replaced at once. Once a majority has confirmed a revocation, the worker has no lease.
 *
 * One worker and three slots. The first REPLACED_COUNT slots get a replacement, each at any time,
 * while their old processes 0 to 2 keep running. The replacements are processes 3 to 5. Any process
 * may pause for any time or lose the store. A tick is a third of the takeover delay. Late grants,
 * restarts and clock drift are left to leases.pml.
 *
 * With PROOF, nothing is assumed of the old processes: they may never read the store again. The delay
 * then admits only a replacement that has locked its predecessor's directory, or has registered under
 * a confirmed stop record. Any other needs the worker's acknowledgement, or the operator's fence.
 * A process that knows a stop's outcome grants only while its reads are timely, so after the delay it
 * knows of the takeover or grants nothing. The sizes without PROOF check that step in detail.
 *
 * Without PROOF, a directory was copied, and the delay admits all.
 * The assumption, from the moment that a slot's takeover is stored: a read of its old process takes
 * at most a tick, unless a pause of over a tick interrupts it. SLOW_READS removes the assumption.
 *
 * With RESUME, a process that was then paused for as long as the delay is exempt: it may wake
 * without the store. And a paused process may grant again without a read, once its read has timed
 * out, if its pauses were shorter than the delay or both other old processes grant.
 *
 * Paused or not, a process may grant until the delay has passed since the start of a read that
 * showed no takeover. At the latest, that read started as the takeover was stored.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK REPLACED_COUNT=2 SHORT_DELAY DELAY_FROM_REGISTRATION TAKEOVER_OF_MINORITY COUNT_UNADMITTED_PEER
 * CHECK REPLACED_COUNT=2 CONFIRM_AT_ADMISSION GRANT_AFTER_PAUSE READ_FROM_BEFORE_PAUSE SLOW_READS LONG_READ_VALIDITY
 * CHECK REPLACED_COUNT=2,RESUME=1 RESUME_BEFORE_TIMEOUT RESUME_WITHOUT_PEERS RESUME_WITH_ONE_PEER
 * CHECK REPLACED_COUNT=2,PROOF=1 DELAY_WITHOUT_PROOF UNLOCKED_DIRECTORY UNCONFIRMED_STOP GRANT_AFTER_STOP ADMIT_WITHOUT_WORKER EARLY_FENCE
 */

#define LEASE_TICKS 1
#define POLL_TICKS 2 /* The poll interval, and a pause that is too short to be noticed. */
#ifdef SLOW_READS
#define READ_TICKS 2
#else
#define READ_TICKS 1
#endif
#ifdef SHORT_DELAY
#define DELAY_TICKS 2
#else
#define DELAY_TICKS 3
#endif

#ifdef LONG_READ_VALIDITY
#define VALIDITY_TICKS (DELAY_TICKS + 2)
#else
#define VALIDITY_TICKS DELAY_TICKS
#endif

#define bit(element) (1 << (element))
#define hasMajority(slots) (((slots) & ((slots) - 1)) != 0)
#define decrement(timer) timer = (timer > 0 -> timer - 1 : 0)

/* A version of the stored state has a bit for each replaced slot, and one for the revocation. */
#define REVOKED 8
byte stored, unadmittedSlots, takeoverSlots;

/* The slots of which the assumption holds. It differs from takeoverSlots only in a mutation. */
byte assumedSlots;

/* Each process. */
byte known[6], expiryTicks[6];

/* Each old process. When a takeover is stored, it has a read in flight that does not show it. */
#define NO_READ 0
#define STALE_READ 1
#define CURRENT_READ 2
byte readState[3], pollTicks[3], readTicks[3], validityTicks[3];
bool isPaused[3], needsRead[3], isReadOutdated[3];
#define isOldRunning(slot) (!(known[slot] & bit(slot)))
#define isGranting(slot) (isOldRunning(slot) && !isPaused[slot] && !needsRead[slot] && !isStopped(slot))

/* With PROOF: the old processes that know a stop's outcome, and the time since the takeover. */
byte stopSlots, proofSlots, takeoverTicks;
#define isStopped(slot) ((stopSlots & bit(slot)) && hasMissedTakeover(slot))
#ifdef GRANT_AFTER_STOP
#define hasMissedTakeover(process) false
#else
#define hasMissedTakeover(process) (takeoverTicks == DELAY_TICKS && (takeoverSlots & ~known[process]))
#endif
#if defined(PROOF) && !defined(DELAY_WITHOUT_PROOF)
#define hasProof(slot) (proofSlots & bit(slot))
#else
#define hasProof(slot) true
#endif
#ifdef UNLOCKED_DIRECTORY
#define canLockDirectory(slot) true
#else
#define canLockDirectory(slot) (!isOldRunning(slot))
#endif
#ifdef UNCONFIRMED_STOP
#define isStopConfirmed (stopSlots != 0)
#else
#define isStopConfirmed hasMajority(stopSlots)
#endif
#if defined(ADMIT_WITHOUT_WORKER)
#define isAcknowledged(slot) true
#elif defined(PROOF)
#define isAcknowledged(slot) (informedSlots & bit(slot))
#else
#define isAcknowledged(slot) false
#endif

/* The paused time since the process last granted, and the time until its read has timed out. */
byte pausedTicks[3], timeoutTicks[3];
bool isExempt[3];

/* Each replacement. */
byte delayTicks[3];

/* The slots whose replacement has granted a heartbeat that named its generation. */
byte informedSlots;

/* The worker. */
byte workerKnown, slotTicks[3], leaseTicks;

hidden byte element, slots;

inline grantLease(process) {
  expiryTicks[process] = LEASE_TICKS;
  slots = 0;
  for (element : 0 .. 2) {
    slotTicks[element] = (known[process] & ~workerKnown & bit(element) -> 0 : slotTicks[element]);
    if
    :: element == slot && (process >= 3 || !(workerKnown & bit(slot))) -> slotTicks[slot] = LEASE_TICKS
    :: else
    fi;
    slots = slots | (slotTicks[element] > 0 -> bit(element) : 0)
  }
  workerKnown = workerKnown | known[process];
  leaseTicks = (hasMajority(slots) -> LEASE_TICKS : leaseTicks)
}

/* A process that can confirm stays so, and is taken to have confirmed. */
#define canConfirm(process) ((known[process] & REVOKED) && expiryTicks[process] == 0)
#define hasConfirmed(slot) (canConfirm(slot) || (canConfirm(slot + 3) && !(unadmittedSlots & ~informedSlots & bit(slot))))

inline endRead(seesReplacement) {
  if
  :: seesReplacement -> /* The process exits. */
     known[slot] = (known[slot] & REVOKED) | bit(slot);
     needsRead[slot] = false;
     pollTicks[slot] = 0;
     pausedTicks[slot] = 0;
     timeoutTicks[slot] = 0;
     isExempt[slot] = false
  :: else -> needsRead[slot] = needsRead[slot] && isReadOutdated[slot]
  fi;
  readState[slot] = NO_READ;
  isReadOutdated[slot] = false;
  readTicks[slot] = 0
}

proctype OldProcess(byte slot) {
end:
  do
  :: d_step {
       (isGranting(slot) || (isOldRunning(slot) && validityTicks[slot] > 0)) && !(known[slot] & REVOKED);
       grantLease(slot)
     }
  :: d_step { !(stored & bit(slot)) && isOldRunning(slot); known[slot] = stored }
#ifdef PROOF
  :: d_step { slot < REPLACED_COUNT && isOldRunning(slot); endRead(true) } /* Crashes. */
#else
  :: d_step { /* Starts a read that will show the replacement. */
       (assumedSlots & bit(slot)) && isOldRunning(slot) && !isPaused[slot] && readState[slot] == NO_READ;
       readState[slot] = CURRENT_READ;
       pollTicks[slot] = 0;
       readTicks[slot] = READ_TICKS
     }
  :: d_step { readState[slot] != NO_READ && !isPaused[slot]; endRead(readState[slot] == CURRENT_READ) }
  :: d_step { /* A pause that will be noticed. Without the assumption, no step is ever due. */
       (assumedSlots & bit(slot)) && isOldRunning(slot) && !isPaused[slot];
       isPaused[slot] = true;
       timeoutTicks[slot] = 0;
       isExempt[slot] = false;
#ifndef GRANT_AFTER_PAUSE
       needsRead[slot] = true;
#endif
#ifndef READ_FROM_BEFORE_PAUSE
       isReadOutdated[slot] = readState[slot] != NO_READ;
#endif
       pollTicks[slot] = 0;
       readTicks[slot] = 0
     }
  :: d_step {
       isPaused[slot];
#ifdef RESUME
       timeoutTicks[slot] = READ_TICKS + 1;
       isExempt[slot] = pausedTicks[slot] == DELAY_TICKS;
#endif
       isPaused[slot] = false
     }
#ifdef RESUME
  :: d_step { /* Resumes without a read. */
#ifndef RESUME_BEFORE_TIMEOUT
       timeoutTicks[slot] == 0 &&
#endif
#if defined(RESUME_WITH_ONE_PEER)
       (pausedTicks[slot] < DELAY_TICKS || isGranting((slot + 1) % 3) || isGranting((slot + 2) % 3)) &&
#elif !defined(RESUME_WITHOUT_PEERS)
       (pausedTicks[slot] < DELAY_TICKS || (isGranting((slot + 1) % 3) && isGranting((slot + 2) % 3))) &&
#endif
       needsRead[slot] && !isPaused[slot];
       needsRead[slot] = false;
       pausedTicks[slot] = 0
     }
#endif
#endif
  od
}

/* Whether the process that now holds `peer` is admitted and knows of this replacement. */
#ifdef COUNT_UNADMITTED_PEER
#define isAdmittedPeer(peer) true
#else
#define isAdmittedPeer(peer) (!(unadmittedSlots & bit(peer)))
#endif
#define isInformed(peer) \
  (isAdmittedPeer(peer) && (known[(peer) + (stored & bit(peer) -> 3 : 0)] & bit(slot)))

proctype Replacement(byte slot) {
end:
  d_step { /* Registers, by compare-and-swap. The slots are symmetric, so they do so in order. */
    (stored & (bit(slot) - 1)) == bit(slot) - 1;
    stored = stored | bit(slot);
    known[slot + 3] = stored;
#ifdef PROOF
    proofSlots = proofSlots | (canLockDirectory(slot) || isStopConfirmed -> bit(slot) : 0);
#endif
    unadmittedSlots = unadmittedSlots | bit(slot);
    delayTicks[slot] = DELAY_TICKS;
    for (element : 0 .. 2) {
      if
      :: hasMajority(unadmittedSlots) && (unadmittedSlots & ~assumedSlots & bit(element)) ->
         assumedSlots = assumedSlots | bit(element);
         readState[element] = STALE_READ;
#ifndef PROOF
         validityTicks[element] = VALIDITY_TICKS;
#endif
         pollTicks[element] = POLL_TICKS;
         readTicks[element] = READ_TICKS
      :: else
      fi
    }
#ifdef TAKEOVER_OF_MINORITY
    takeoverSlots = takeoverSlots | unadmittedSlots
#else
    takeoverSlots = assumedSlots
#endif
  }
endLoop:
  do
  :: d_step { known[slot + 3] = stored }
  :: d_step {
       !(known[slot + 3] & REVOKED) && !(stopSlots != 0 && hasMissedTakeover(slot + 3));
       informedSlots = informedSlots | (workerKnown & unadmittedSlots & bit(slot));
       grantLease(slot + 3)
     }
  :: d_step { /* Is admitted. */
       (unadmittedSlots & bit(slot)) &&
           ((isInformed((slot + 1) % 3) && isInformed((slot + 2) % 3)) ||
            ((takeoverSlots & bit(slot)) &&
             ((hasProof(slot) && delayTicks[slot] == 0) || isAcknowledged(slot))));
       unadmittedSlots = unadmittedSlots & ~bit(slot);
       informedSlots = informedSlots & ~bit(slot);
       known[slot + 3] = stored;
       delayTicks[slot] = 0;
#ifndef CONFIRM_AT_ADMISSION
       expiryTicks[slot + 3] = LEASE_TICKS
#endif
     }
  od
}

/* No time passes while an old process has a poll or a read that is due. */
#define isDue(slot) \
  ((assumedSlots & bit(slot)) && isOldRunning(slot) && !isPaused[slot] && !isExempt[slot] && \
   (readState[slot] != NO_READ -> readTicks[slot] : pollTicks[slot]) == 0)

#define isFenceTrue(slot) (!(unadmittedSlots & bit(slot)) || !isOldRunning(slot))

init {
  atomic {
#ifdef PROOF
    if
    :: stopSlots = 0
    :: stopSlots = 1
    :: stopSlots = 3
    :: stopSlots = 5
    :: stopSlots = 6
    fi;
#endif
    run OldProcess(0); run OldProcess(1); run OldProcess(2); run Replacement(0); run Replacement(1);
#if REPLACED_COUNT == 3
    run Replacement(2)
#endif
  }
end:
  do
  :: stored = stored | REVOKED
#ifdef PROOF
  :: d_step { /* The operator's fence. */
#ifndef EARLY_FENCE
       isFenceTrue(0) && isFenceTrue(1) && isFenceTrue(2) &&
#endif
       unadmittedSlots != 0;
       for (element : 0 .. 2) {
         expiryTicks[element + 3] = (unadmittedSlots & bit(element) -> LEASE_TICKS : expiryTicks[element + 3])
       }
       unadmittedSlots = 0;
       informedSlots = 0
     }
#endif
  :: d_step { /* A tick. */
#ifdef PROOF
       takeoverTicks = takeoverTicks + (takeoverSlots != 0 && takeoverTicks < DELAY_TICKS);
#else
       !isDue(0) && !isDue(1) && !isDue(2);
#endif
       decrement(leaseTicks);
       for (element : 0 .. 2) {
         decrement(expiryTicks[element]);
         decrement(expiryTicks[element + 3]);
         decrement(slotTicks[element]);
         decrement(pollTicks[element]);
         decrement(readTicks[element]);
         decrement(validityTicks[element]);
#ifdef RESUME
         decrement(timeoutTicks[element]);
         pausedTicks[element] = pausedTicks[element] + (isPaused[element] && pausedTicks[element] < DELAY_TICKS);
#endif
#ifdef DELAY_FROM_REGISTRATION
         decrement(delayTicks[element])
#else
         if
         :: takeoverSlots & bit(element) -> decrement(delayTicks[element])
         :: else
         fi
#endif
       }
       skip
     }
  :: assert(hasConfirmed(0) + hasConfirmed(1) + hasConfirmed(2) < 2 || leaseTicks == 0)
  od
}
