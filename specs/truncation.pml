/*
 * A result partition that loses its tail gets the lost rows again: R10. Versions still increase
 * strictly in the log that remains.
 *
 * One key goes through VERSION_COUNT versions, and rows of other owners let the log regrow. The
 * partition gets a new leader ELECTION_COUNT times, which may lack any tail of the log. The owner
 * restarts from its checkpoint, or the sink restarts, FAILURE_COUNT times in all. Replaced epochs
 * that keep running and delayed messages are left to sink.pml, and spilled rows to spill.pml.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK ELECTION_COUNT=2,FAILURE_COUNT=1 NO_POSITION_CHECK OFFSET_ONLY ADOPT_BEFORE_CHECK POSITION_NOT_SAVED
 * CHECK ELECTION_COUNT=2,FAILURE_COUNT=1 NO_LEADER_CHECK_AFTER_COMMIT SCAN_OFFSET_KEPT
 */

#define VERSION_COUNT 2
#define OTHER_ROW_COUNT 2
#define LOG_SIZE (VERSION_COUNT + OTHER_ROW_COUNT + 1)
#define NONE 15
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

byte failureCount, otherRowCount, highestVersion;

/* The partition. A version of zero is another owner's row. */
byte endOffset, leaderEpoch = 1, logVersion[LOG_SIZE], logEpoch[LOG_SIZE];

/* The owner, and its checkpoint. An offset of NONE: the key is not queued, not in flight. */
byte version, queuedOffset = NONE, inFlightOffset = NONE, confirmedOffset, positionOffset, positionEpoch;
byte savedVersion, savedScanOffset, savedPositionOffset, savedPositionEpoch;
bool isSavedUnconfirmed, isFirstFrame;
#define scanOffset min(confirmedOffset, min(queuedOffset, inFlightOffset))

/* The sink. A session epoch of zero: it is not initialized. */
mtype = { NoFrame, Unchecked, Unscanned, Ready, Appended, Confirmed };
mtype stage = NoFrame;
byte sessionEpoch, sinkOffset, sinkEpoch, frameVersion, frameScanOffset, appendedOffset;

hidden byte element;

#define epochBefore(offset) (offset == 0 -> 0 : logEpoch[offset - 1])

/* CheckedResultWriter.checkContains. Its lookup sees the log as it is now. */
#if defined(NO_POSITION_CHECK)
#define isContained true
#elif defined(OFFSET_ONLY)
#define isContained (positionOffset <= sinkOffset)
#else
#define isContained (positionOffset <= sinkOffset && (positionEpoch == sinkEpoch || \
    (positionOffset <= endOffset && epochBefore(positionOffset) == positionEpoch)))
#endif

inline subscribe() {
  queuedOffset = (queuedOffset == NONE -> inFlightOffset : queuedOffset);
  inFlightOffset = NONE;
  isFirstFrame = true;
  stage = NoFrame;
  frameVersion = 0;
  frameScanOffset = 0;
  appendedOffset = 0
}

inline adoptPosition() {
  if
  :: sinkOffset >= positionOffset ->
     confirmedOffset = sinkOffset;
     positionOffset = sinkOffset;
     positionEpoch = sinkEpoch
  :: else
  fi
}

inline appendRecord(recordVersion) {
  logVersion[endOffset] = recordVersion;
  logEpoch[endOffset] = leaderEpoch;
  endOffset++
}

init {
  byte keptCount, lastVersion;
end:
  do
  :: d_step {
       version < VERSION_COUNT;
       version++;
       highestVersion = max(highestVersion, version);
       queuedOffset = min(queuedOffset, confirmedOffset)
     }
  :: d_step { /* A checkpoint. */
       failureCount < FAILURE_COUNT;
       savedVersion = version;
       savedScanOffset = scanOffset;
#ifndef POSITION_NOT_SAVED
       savedPositionOffset = positionOffset;
       savedPositionEpoch = positionEpoch;
#endif
       isSavedUnconfirmed = min(queuedOffset, inFlightOffset) != NONE
     }
  :: d_step { /* The owner restarts. */
       failureCount < FAILURE_COUNT && stage != Appended;
       failureCount++;
       subscribe();
       version = savedVersion;
       confirmedOffset = savedScanOffset;
       positionOffset = savedPositionOffset;
       positionEpoch = savedPositionEpoch;
       queuedOffset = (isSavedUnconfirmed -> savedScanOffset : NONE)
     }
  :: d_step { failureCount < FAILURE_COUNT; failureCount++; sessionEpoch = 0; subscribe() }
  :: d_step { /* The sink initializes, at its start or because it has noticed a new leader. */
       sessionEpoch != leaderEpoch;
       sessionEpoch = leaderEpoch;
       sinkOffset = endOffset;
       sinkEpoch = epochBefore(endOffset);
       subscribe()
     }
#ifdef ADOPT_BEFORE_CHECK
  :: d_step { sessionEpoch > 0 && version == highestVersion; adoptPosition() }
#endif
  :: d_step { /* The owner sends a frame. */
       sessionEpoch > 0 && version == highestVersion && stage == NoFrame && (isFirstFrame || queuedOffset != NONE);
       frameVersion = (queuedOffset == NONE -> 0 : version);
       frameScanOffset = (isFirstFrame -> scanOffset : 0);
       inFlightOffset = queuedOffset;
       queuedOffset = NONE;
       stage = (isFirstFrame -> Unchecked : Ready)
     }
  :: d_step { /* The sink checks the owner's position. */
       stage == Unchecked;
       if
       :: isContained -> stage = Unscanned
       :: else ->
          subscribe();
#ifndef SCAN_OFFSET_KEPT
          confirmedOffset = 0;
#endif
          positionOffset = 0;
          positionEpoch = 0;
          queuedOffset = (version > 0 -> confirmedOffset : NONE)
       fi
     }
  :: d_step { /* The scan. */
       stage == Unscanned;
       for (element : frameScanOffset .. LOG_SIZE - 1) {
         frameVersion = (element < sinkOffset && logVersion[element] >= frameVersion -> 0 : frameVersion)
       }
       frameScanOffset = 0;
       stage = (frameVersion == 0 -> Confirmed : Ready)
     }
  :: d_step { /* The sink commits, possibly under a leader that it does not know yet. */
       stage == Ready;
       for (element : 0 .. LOG_SIZE - 1) {
         assert(frameVersion > logVersion[element]) /* P2: versions strictly increase. */
       }
       appendRecord(frameVersion);
       frameVersion = 0;
       appendedOffset = endOffset;
       stage = Appended
     }
  :: d_step { /* It checks the leader. Otherwise it initializes again. */
#ifndef NO_LEADER_CHECK_AFTER_COMMIT
       sessionEpoch == leaderEpoch &&
#endif
       stage == Appended;
       sessionEpoch = leaderEpoch;
       sinkOffset = appendedOffset;
       sinkEpoch = sessionEpoch;
       appendedOffset = 0;
       stage = Confirmed
     }
  :: d_step { /* A status that confirms the first frame, or a later one. */
       stage == Confirmed || (stage == NoFrame && !isFirstFrame && sessionEpoch > 0);
       adoptPosition();
       isFirstFrame = false;
       inFlightOffset = NONE;
       stage = NoFrame
     }
  :: d_step { /* The sink commits a row of another owner. */
       sessionEpoch > 0 && stage != Appended && otherRowCount < OTHER_ROW_COUNT;
       otherRowCount++;
       appendRecord(0);
       if
       :: sessionEpoch == leaderEpoch -> sinkOffset = endOffset; sinkEpoch = leaderEpoch
       :: else -> sessionEpoch = 0; subscribe()
       fi
     }
  :: atomic { /* An election. */
       leaderEpoch <= ELECTION_COUNT;
       select(keptCount : 0 .. endOffset);
       d_step {
         leaderEpoch++;
         endOffset = keptCount;
         for (element : keptCount .. LOG_SIZE - 1) { logVersion[element] = 0; logEpoch[element] = 0 }
         keptCount = 0
       }
     }
  :: d_step { /* P1: once the sink knows the leader and nothing is unconfirmed, the log has the row. */
       sessionEpoch == leaderEpoch && !isFirstFrame && min(queuedOffset, inFlightOffset) == NONE;
       for (element : 0 .. LOG_SIZE - 1) { lastVersion = max(lastVersion, logVersion[element]) }
       assert(lastVersion == version);
       lastVersion = 0
     }
  od
}
