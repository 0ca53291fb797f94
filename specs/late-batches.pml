/*
 * A delayed record batch cannot pass a result writer's fence: R10.
 *
 * WRITER_COUNT writers of one transactional id each initialize, and then write BATCH_COUNT batches
 * to one partition. They run at any speed, so any request may arrive arbitrarily late. Kafka may
 * abort any open transaction, and lose the transactional id once, which then gets a new producer
 * id. At any time the partition may lose all markers after its last batch.
 *
 * The leader has a batch verified by the coordinator unless the batch continues a transaction that
 * is open in the partition with the same epoch. The property is that it accepts no batch once a
 * later writer has initialized. markers.pml checks the outcome of the accepted ones.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK WRITER_COUNT=3,BATCH_COUNT=2 NO_TRANSACTION SECOND_BATCH OWN_MARKER
 */

/* The transaction coordinator. The epoch keeps rising with a new id, so that it orders writers. */
bit producerId;
byte epoch;

/* By producer id. The partition refuses a lower epoch than that of its last batch or marker. */
byte partitionEpochs[2], lastBatchEpochs[2];
bool isOpen[2];

/* The first epoch of the latest writer that has initialized. */
byte fencedEpoch;

inline writeMarker(id, markerEpoch) {
  partitionEpochs[id] = markerEpoch;
  isOpen[id] = false
}

inline endTransaction() {
  epoch++;
  writeMarker(producerId, epoch)
}

inline loseMarkers(id) {
  partitionEpochs[id] = lastBatchEpochs[id];
  isOpen[id] = lastBatchEpochs[id] > 0
}

active proctype Kafka() {
  bool hasAborted;
end:
  do
  :: atomic { !hasAborted -> hasAborted = true; endTransaction() }
  :: atomic { producerId == 0 -> producerId = 1 }
  :: atomic { loseMarkers(0); loseMarkers(1) }
  od
}

/* A writer whose request is refused stops. */
inline require(condition) {
  if
  :: condition
  :: !(condition) -> goto stopped
  fi
}

#define isCurrent (ownId == producerId && ownEpoch == epoch)

active [WRITER_COUNT] proctype Writer() {
  bit ownId;
  byte ownEpoch, firstEpoch, batchCount;

  atomic {
    endTransaction();
    ownId = producerId;
    ownEpoch = epoch;
    firstEpoch = epoch;
    fencedEpoch = epoch
  }
  do
  :: batchCount == BATCH_COUNT -> break
  :: else ->
     atomic {
       require(ownEpoch >= partitionEpochs[ownId]);
#ifndef NO_TRANSACTION
       require(isCurrent || (isOpen[ownId] && ownEpoch == partitionEpochs[ownId]));
#endif
       assert(firstEpoch >= fencedEpoch);
       partitionEpochs[ownId] = ownEpoch;
       lastBatchEpochs[ownId] = ownEpoch;
       isOpen[ownId] = true;
       batchCount++
     }
#if defined(OWN_MARKER)
     atomic { require(ownEpoch >= partitionEpochs[ownId]); writeMarker(ownId, ownEpoch) }
#elif !defined(SECOND_BATCH)
     atomic { require(isCurrent); endTransaction(); ownEpoch = epoch }
#endif
  od;
stopped:
  skip
}
