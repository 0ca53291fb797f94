/*
 * A result writer keeps its contract although Kafka loses transaction markers: R10.
 *
 * WRITER_COUNT writers of one transactional id each initialize, scan, and commit one row. They run
 * at any speed, so each may also stop for good. Kafka may lose any marker, abort any open
 * transaction, and append a verified request arbitrarily late.
 *
 * Two properties are asserted. No confirmed row is ever aborted. And every row that precedes a
 * writer's confirmed row was found by that writer's scan, so that it could not repeat a version.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK WRITER_COUNT=3 NO_REPAIR SCAN_BEFORE_MARKER CONFIRM_BEFORE_MARKER ACCEPT_ABORT_MARKER
 */

#define EPOCH_COUNT (3 * WRITER_COUNT + 2)
#define NO_MARKER 0
#define COMMIT 1
#define ABORT 2

/* The transaction coordinator. Ending a transaction raises the epoch, which its marker carries. */
byte epoch, pendingMarker;
bool isOngoing;

/* The partition. Sets of rows have one bit for each writer. */
byte partitionEpoch, openRows, committedRows, abortedRows;
byte markerTypes[EPOCH_COUNT], committedRowsAtMarker[EPOCH_COUNT];

byte confirmedRows;

inline endTransaction(type) {
  isOngoing = false;
  epoch++;
  pendingMarker = type
}

/* Waits for the first marker whose epoch is at least ownEpoch. An abort marker stops the writer. */
inline readMarker() {
  markerEpoch = ownEpoch;
  do
  :: markerTypes[markerEpoch] == COMMIT -> break
#ifdef ACCEPT_ABORT_MARKER
  :: markerTypes[markerEpoch] == ABORT -> break
#endif
  :: atomic { markerTypes[markerEpoch] == NO_MARKER && markerEpoch < epoch -> markerEpoch++ }
  :: goto stopped
  od
}

active proctype Kafka() {
end:
  do
  :: atomic { isOngoing -> endTransaction(ABORT) }
  :: atomic { pendingMarker != NO_MARKER -> pendingMarker = NO_MARKER }
  :: atomic {
       pendingMarker != NO_MARKER ->
       if
       :: pendingMarker == COMMIT -> committedRows = committedRows | openRows
       :: else -> abortedRows = abortedRows | openRows
       fi;
       assert((abortedRows & confirmedRows) == 0);
       openRows = 0;
       partitionEpoch = epoch;
       markerTypes[epoch] = pendingMarker;
       committedRowsAtMarker[epoch] = committedRows;
       pendingMarker = NO_MARKER
     }
  od
}

/* A request to the coordinator waits for a pending marker, and stops a writer that is fenced. */
inline checkEpoch() {
  pendingMarker == NO_MARKER;
  if
  :: ownEpoch == epoch
  :: else -> goto stopped
  fi
}

active [WRITER_COUNT] proctype Writer() {
  byte row = 1 << _pid, ownEpoch, markerEpoch, scannedRows, earlierRows;

  atomic { !isOngoing && pendingMarker == NO_MARKER -> epoch++; ownEpoch = epoch }
#ifndef NO_REPAIR
  atomic { checkEpoch(); isOngoing = true }
  atomic { checkEpoch(); endTransaction(COMMIT); ownEpoch = epoch }
#endif
#if defined(NO_REPAIR) || defined(SCAN_BEFORE_MARKER)
  scannedRows = committedRows;
#else
  readMarker();
  scannedRows = committedRowsAtMarker[markerEpoch];
#endif

  atomic { checkEpoch(); isOngoing = true }
  atomic {
    if
    :: ownEpoch >= partitionEpoch ->
       earlierRows = committedRows | openRows;
       openRows = openRows | row;
       partitionEpoch = ownEpoch
    :: else -> goto stopped
    fi
  }
  atomic { checkEpoch(); endTransaction(COMMIT); ownEpoch = epoch }
#ifndef CONFIRM_BEFORE_MARKER
  readMarker();
#endif
  atomic {
    confirmedRows = confirmedRows | row;
    assert((abortedRows & row) == 0);
    assert((earlierRows & ~abortedRows & ~scannedRows) == 0)
  }
stopped:
  skip
}
