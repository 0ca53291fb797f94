/*
 * Restarts without the store: R12. Once a majority has confirmed a revocation, no majority that the
 * worker counts grants again, although any process may restart and copy its state from its peers.
 *
 * One worker and three slots. Slot 0 may get a replacement, process 3, while its old process keeps
 * running. Lease periods are left to leases.pml. A confirmation, or a statement that a process knows
 * of the replacement, counts for a limited time. A restarted process waits for longer than that before
 * it asks its peers, so its predecessor's statements are deleted when that wait ends.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK SLOT_COUNT=3 LASTING_CONFIRMATIONS LASTING_INFORMED_PEERS COPY_FROM_ONE_PEER
 * CHECK SLOT_COUNT=3 COPY_FROM_MIXED_GENERATIONS GRANT_TO_NEWER_GENERATION
 */

#define REPLACEMENT SLOT_COUNT
#define bit(element) (1 << (element))
#define getSlot(process) ((process) % SLOT_COUNT)
#define hasMajority(slots) (((slots) & ((slots) - 1)) != 0)

/* The facts in a version of the state. */
#define REVOKED 1
#define REPLACED 2
byte stored;
bool isReplacementFirst, isAdmitted, workerKnowsReplacement, isFenced;

#define RUNNING 0
#define WAITING 1
#define COPYING 2
byte phase[4], known[4], answeredSlots[4];
bool hasCopy[4];

/* A bit for each process whose statement still counts. */
byte confirmations, informedPeers;

/* A replaced process exits once it knows. */
#define isRunning(process) \
  (phase[process] == RUNNING && \
   (process == 0 -> !(known[0] & REPLACED) : (process != REPLACEMENT || (known[REPLACEMENT] & REPLACED))))

#ifdef GRANT_TO_NEWER_GENERATION
#define isCopyOutdated(process) false
#else
#define isCopyOutdated(process) (hasCopy[process] && workerKnowsReplacement && !(known[process] & REPLACED))
#endif
#define isGranting(process) (isRunning(process) && !(known[process] & REVOKED) && !isCopyOutdated(process))
#define knowsNoReplacement(process) (!(known[process] & REPLACED))

#define hasAnswer(distance) (answeredSlots[process] & bit(getSlot(process + distance)))

/* All answers must have the same generations, which must include that of this process. */
inline copyState(peer) {
#ifndef COPY_FROM_MIXED_GENERATIONS
  (answeredSlots[process] == 0 || !((known[process] ^ known[peer]) & REPLACED)) &&
#endif
  phase[process] == COPYING && getSlot(peer) != getSlot(process) && isRunning(peer);
  known[process] = known[process] | known[peer];
  answeredSlots[process] = answeredSlots[process] | bit(getSlot(peer))
}

proctype Coordinator(byte process) {
end:
  process != REPLACEMENT || (stored & REPLACED);
endLoop:
  do
  :: d_step { /* Reads the store. */
       known[process] = stored; phase[process] = RUNNING; answeredSlots[process] = 0; hasCopy[process] = false
     }
  :: d_step { /* Gets a delayed version. A copy takes no change until the store has been read. */
       isReplacementFirst && phase[process] == RUNNING && !hasCopy[process];
       known[process] = known[process] | REPLACED
     }
  :: d_step { /* Restarts. */
       known[process] = 0; phase[process] = WAITING; answeredSlots[process] = 0; hasCopy[process] = false
     }
  :: d_step {
       phase[process] == WAITING;
#ifndef LASTING_CONFIRMATIONS
       confirmations = confirmations & ~bit(process);
#endif
#ifndef LASTING_INFORMED_PEERS
       informedPeers = informedPeers & ~bit(process);
#endif
       phase[process] = COPYING
     }
  :: d_step { copyState(0) }
  :: d_step { copyState(1) }
  :: d_step { copyState(2) }
  :: d_step { copyState(REPLACEMENT) }
  :: d_step {
#ifdef COPY_FROM_ONE_PEER
       hasAnswer(1) || hasAnswer(2);
#else
       hasAnswer(1) && hasAnswer(2);
#endif
       phase[process] = RUNNING; answeredSlots[process] = 0; hasCopy[process] = true
     }
  :: d_step {
       isRunning(process) && (known[process] & REVOKED) &&
           (process != REPLACEMENT || isAdmitted || workerKnowsReplacement);
       confirmations = confirmations | bit(process)
     }
  :: d_step {
       isRunning(process) && getSlot(process) != 0 && (known[process] & REPLACED);
       informedPeers = informedPeers | bit(process)
     }
  :: d_step { isGranting(process) && (known[process] & REPLACED); workerKnowsReplacement = true }
  od
}

init {
  atomic { run Coordinator(0); run Coordinator(1); run Coordinator(2); run Coordinator(REPLACEMENT) }
end:
  do
  :: stored = stored | REVOKED
  :: d_step {
       !(stored & REPLACED);
       isReplacementFirst = stored == 0; stored = stored | REPLACED; known[REPLACEMENT] = stored
     }
  :: d_step { hasMajority(informedPeers); isAdmitted = true }
  :: d_step { hasMajority((confirmations & 7) | (confirmations >> REPLACEMENT)); isFenced = true }
  :: d_step {
       isFenced;
       assert(isGranting(1) + isGranting(2) + isGranting(REPLACEMENT) < 2);
       /* A grant that mentions the replacement cancels that of the old process. */
       assert(!isGranting(0) || workerKnowsReplacement ||
              !((isGranting(1) && knowsNoReplacement(1)) || (isGranting(2) && knowsNoReplacement(2))))
     }
  od
}
