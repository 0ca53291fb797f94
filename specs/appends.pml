/*
 * A result writer is fenced although it appends rows without a transaction: R10.
 *
 * WRITER_COUNT writers of one transactional id each initialize, scan, commit one row, and then
 * append another without a transaction. One more process only fences, as the acquisition of a claim
 * does. They run at any speed, so each may also stop for good, and any request may arrive
 * arbitrarily late. Kafka may lose any marker and abort any open transaction. The partition starts
 * empty, and gets no marker of a fence while it is empty. A writer's transaction may go to another
 * partition only. With ID_LOSS, Kafka may lose the transactional id once, which then gets a new
 * producer id. With LOG_LOSS, the leader may restart once, without the markers after its last row.
 *
 * The property is that no writer appends a row without a transaction once a later process has
 * completed its fence. Each scan starts after that, so it finds all such rows of earlier writers.
 * markers.pml checks the rows of transactions.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK WRITER_COUNT=2 FENCE_WITHOUT_MARKER UNREAD_MARKER APPEND_TO_EMPTY CLAIM_WITHOUT_MARKER
 * CHECK WRITER_COUNT=2,ID_LOSS=1 NO_FOREIGN_FENCE
 * CHECK WRITER_COUNT=2,LOG_LOSS=1 APPEND_ON_NEW_CONNECTION
 */

#define FENCE_EPOCH 30

/* The transaction coordinator. Ending a transaction raises the epoch, which its marker carries. */
bit producerId;
byte epoch;
bool isOngoing, includesPartition, hasPendingMarker;

/* By producer id. The partition refuses a lower epoch than that of its last record or marker. */
byte partitionEpochs[2], epochsAtLastRow[2];
bool isEmpty = true, hasRestarted;

/* By producer id, the epoch of the last marker of its coordinator, and its open rows. */
byte markerEpochs[2];
bool hasOpenRows[2];

/* The first epoch of the latest process that has completed its fence. */
byte fencedEpoch;

inline endTransaction() {
  isOngoing = false;
  epoch++;
  hasPendingMarker = includesPartition
}

active proctype Kafka() {
end:
  do
  :: atomic { isOngoing -> endTransaction() }
  :: atomic { hasPendingMarker -> hasPendingMarker = false }
  :: atomic {
       hasPendingMarker && epoch >= partitionEpochs[producerId] ->
       hasPendingMarker = false;
       isEmpty = false;
       hasOpenRows[producerId] = false;
       partitionEpochs[producerId] = epoch;
       markerEpochs[producerId] = epoch
     }
#ifdef ID_LOSS
  /* The epoch keeps rising, so that it still orders the processes. */
  :: atomic { producerId == 0 -> producerId = 1; isOngoing = false; hasPendingMarker = false }
#endif
#ifdef LOG_LOSS
  :: atomic {
       !hasRestarted ->
       hasRestarted = true;
       partitionEpochs[0] = epochsAtLastRow[0];
       markerEpochs[0] = 0
     }
#endif
  od
}

/* A process that would wait stops. Another interleaving runs the same step later. */
inline require(condition) {
  if
  :: condition
  :: !(condition) -> goto stopped
  fi
}

/* A request to the coordinator waits for a pending marker, and stops a writer that is fenced. */
inline checkEpoch() {
  require(!hasPendingMarker && ownId == producerId && ownEpoch == epoch)
}

inline beginTransaction(isIncluded) {
  atomic { checkEpoch(); isOngoing = true; includesPartition = isIncluded }
}

inline commitTransaction() {
  atomic { checkEpoch(); endTransaction(); ownEpoch = epoch; isConnectedAfterRestart = hasRestarted }
}

/* The marker must be stable, so no other producer's transaction may be open. */
inline readMarker() {
  atomic { require(markerEpochs[ownId] >= ownEpoch && !hasOpenRows[1 - ownId]); hasMarker = true }
}

inline writeRow() {
  require(ownEpoch >= partitionEpochs[ownId]);
  isEmpty = false;
  partitionEpochs[ownId] = ownEpoch;
#ifdef LOG_LOSS
  epochsAtLastRow[ownId] = ownEpoch
#endif
}

/* The partition is read after the initialization. */
inline fenceWriters(writesMarker) {
  atomic {
    require(!isOngoing && !hasPendingMarker);
    epoch++;
    ownId = producerId;
    ownEpoch = epoch;
    firstEpoch = epoch
  }
  if
  :: writesMarker && !isEmpty ->
     beginTransaction(true);
     commitTransaction();
#ifdef UNREAD_MARKER
     hasMarker = true;
#else
     readMarker();
#endif
#ifndef NO_FOREIGN_FENCE
     if
     :: partitionEpochs[1 - ownId] > 0 -> partitionEpochs[1 - ownId] = FENCE_EPOCH
     :: else
     fi
#endif
  :: else
  fi;
  atomic { fencedEpoch = (firstEpoch > fencedEpoch -> firstEpoch : fencedEpoch) }
}

active [WRITER_COUNT] proctype Writer() {
  bit ownId;
  byte ownEpoch, firstEpoch;
  bool hasMarker, isConnectedAfterRestart;

#ifdef FENCE_WITHOUT_MARKER
  fenceWriters(false);
#else
  fenceWriters(true);
#endif
  if
  :: beginTransaction(true);
     atomic { writeRow(); hasOpenRows[ownId] = true }
     commitTransaction();
     readMarker()
  :: beginTransaction(false);
     commitTransaction()
  fi;
#ifndef APPEND_TO_EMPTY
  require(hasMarker);
#endif
  atomic {
#ifndef APPEND_ON_NEW_CONNECTION
    require(isConnectedAfterRestart == hasRestarted);
#endif
    writeRow();
    assert(firstEpoch >= fencedEpoch)
  }
stopped:
  skip
}

active proctype ClaimKeeper() {
  bit ownId;
  byte ownEpoch, firstEpoch;
  bool hasMarker, isConnectedAfterRestart;

#ifdef CLAIM_WITHOUT_MARKER
  fenceWriters(false);
#else
  fenceWriters(true);
#endif
stopped:
  skip
}
