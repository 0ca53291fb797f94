/*
 * A result writer is fenced although it appends rows without a transaction: R10.
 *
 * WRITER_COUNT writers of one transactional id each initialize, scan, commit one row, and then
 * append another without a transaction. One more process only fences, as the acquisition of a claim
 * does. They run at any speed, so each may also stop for good, and any request may arrive
 * arbitrarily late. Kafka may lose any marker and abort any open transaction. The partition starts
 * empty, and gets no marker of a fence while it is empty. A writer's transaction may go to another
 * partition only.
 *
 * The property is that no writer appends a row without a transaction once a later process has
 * completed its fence. Each scan starts after that, so it finds all such rows of earlier writers.
 * markers.pml checks the rows of transactions.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK WRITER_COUNT=3 FENCE_WITHOUT_MARKER UNREAD_MARKER APPEND_TO_EMPTY CLAIM_WITHOUT_MARKER
 */

/* The transaction coordinator. Ending a transaction raises the epoch, which its marker carries. */
byte epoch;
bool isOngoing, includesPartition, hasPendingMarker;

/* The partition refuses a lower epoch than that of its last record or marker. */
byte partitionEpoch;
bool isEmpty = true;

/* The epochs of the markers in the partition, as a bit set. */
int markerEpochs;

/* The highest epoch whose process has completed its fence. */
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
       hasPendingMarker ->
       hasPendingMarker = false;
       isEmpty = false;
       partitionEpoch = epoch;
       markerEpochs = markerEpochs | (1 << epoch)
     }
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
  require(!hasPendingMarker && ownEpoch == epoch)
}

inline beginTransaction(isIncluded) {
  atomic { checkEpoch(); isOngoing = true; includesPartition = isIncluded }
}

inline commitTransaction() {
  atomic { checkEpoch(); endTransaction(); ownEpoch = epoch }
}

inline readMarker() {
  require((markerEpochs >> ownEpoch) != 0);
  hasMarker = true
}

/* The partition is read after the initialization. */
inline fenceWriters(writesMarker) {
  atomic { require(!isOngoing && !hasPendingMarker); epoch++; ownEpoch = epoch; firstEpoch = epoch }
  if
  :: writesMarker && !isEmpty ->
     beginTransaction(true);
     commitTransaction();
#ifdef UNREAD_MARKER
     hasMarker = true
#else
     readMarker()
#endif
  :: else
  fi;
  atomic { fencedEpoch = (firstEpoch > fencedEpoch -> firstEpoch : fencedEpoch) }
}

active [WRITER_COUNT] proctype Writer() {
  byte ownEpoch, firstEpoch;
  bool hasMarker;

#ifdef FENCE_WITHOUT_MARKER
  fenceWriters(false);
#else
  fenceWriters(true);
#endif
  if
  :: beginTransaction(true);
     atomic { require(ownEpoch >= partitionEpoch); isEmpty = false; partitionEpoch = ownEpoch }
     commitTransaction();
     readMarker()
  :: beginTransaction(false);
     commitTransaction()
  fi;
#ifndef APPEND_TO_EMPTY
  require(hasMarker);
#endif
  atomic {
    require(ownEpoch >= partitionEpoch);
    assert(firstEpoch >= fencedEpoch);
    isEmpty = false;
    partitionEpoch = ownEpoch
  }
stopped:
  skip
}

active proctype ClaimKeeper() {
  byte ownEpoch, firstEpoch;
  bool hasMarker;

#ifdef CLAIM_WITHOUT_MARKER
  fenceWriters(false);
#else
  fenceWriters(true);
#endif
stopped:
  skip
}
