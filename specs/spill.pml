/*
 * Unconfirmed rows that are spilled: R10. Each version still reaches the result topic at most once,
 * and the last one always does.
 *
 * An owner has KEY_COUNT keys, with VERSION_COUNT versions each. A changed row may be queued, or get
 * a mark in its place. A frame holds one row. The owner restarts, or the sink subscribes again,
 * FAILURE_COUNT times in all. Replaced epochs that keep running are left to sink.pml.
 *
 * With KEEPS_PROGRESS, a sink's scan skips the settled ranges, and a restarted owner continues its scan.
 * Both may be forgotten at any time, so the largest size does without them.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK KEY_COUNT=2,VERSION_COUNT=2,FAILURE_COUNT=2,KEEPS_PROGRESS=0 SPILL_NOT_SAVED MARK_NOT_CLEARED QUEUE_UNMARKED_ROW SCAN_BEFORE_CONFIRMATION
 * CHECK KEY_COUNT=2,VERSION_COUNT=2,FAILURE_COUNT=2,KEEPS_PROGRESS=0 END_WITH_NEW_MARKS OFFSETS_RISE_IN_SPILL SNAPSHOT_ENDS_IN_SPILL SNAPSHOT_ENDS_WITH_SPILL
 * CHECK KEY_COUNT=2,VERSION_COUNT=2,FAILURE_COUNT=2,KEEPS_PROGRESS=0 ADVANCE_TO_CONFIRMED_OFFSET SAVE_NEWEST_OFFSET
 * CHECK KEY_COUNT=2,VERSION_COUNT=2,FAILURE_COUNT=1,KEEPS_PROGRESS=1 SETTLE_UNCONFIRMED_FRAME RESUMED_SCAN_IS_THE_LAST
 * CHECK KEY_COUNT=2,VERSION_COUNT=1,FAILURE_COUNT=3,KEEPS_PROGRESS=1 SETTLE_ACROSS_SUBSCRIPTIONS
 */

#define NONE 15
#define bit(element) (1 << (element))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define forEachKey for (element : 0 .. KEY_COUNT - 1)

byte failureCount, highestVersion[KEY_COUNT];

/* The result partition, with each key's last record. */
byte endOffset, lastVersion[KEY_COUNT], lastOffset[KEY_COUNT];

/* The owner. Sets of keys are bit masks. */
byte version[KEY_COUNT], queuedOffset[KEY_COUNT] = NONE;
byte inFlightKey = NONE, inFlightOffset = NONE;
byte confirmedOffset, spillOffset = NONE;

/* The confirmed offset at the capture of the checkpoint that is captured, stored, and being scanned. */
byte capturedOffset, storedOffset, scannedOffset;

/* The offset that confirmed the first frame. It matters only while the snapshot has spilled rows. */
byte subscriptionOffset = NONE;
byte markedKeys, unsavedMarkKeys, scanKeys, snapshotKeys;
bool hasNewMarks, hasCapturedMarks, hasStoredMarks, isScanning;
bool isFirstFrame = true, isAwaitingConfirmation, isSnapshotSpilled, isCheckpointUnconfirmed;
#define isSpilled (spillOffset != NONE)
#ifdef OFFSETS_RISE_IN_SPILL
#define newRowOffset confirmedOffset
#else
#define newRowOffset (isSpilled -> spillOffset : confirmedOffset)
#endif

/* The offsets that a sink's scan skips, as a bit mask, and where this subscription's range of them starts. */
byte settledOffsets, settledFromOffset = NONE;
#define settleRange() settledOffsets = settledOffsets | (bit(endOffset) - bit(min(settledFromOffset, endOffset)))

/* The marks that a scan is sure to find. */
byte storedMarkedKeys;

/* The frame that the sink has not committed yet. A version of zero is a frame without a row. */
byte frameVersion = NONE;
bool isFrameSnapshotComplete;

/* The sink: what its scan found in the topic, until the snapshot is complete. */
byte writtenVersion[KEY_COUNT];

hidden byte element, scanOffset, queuedKeys, isPublishing;

inline inspectOwner() {
  scanOffset = min(newRowOffset, inFlightOffset);
  queuedKeys = 0;
  isPublishing = true;
  forEachKey {
    scanOffset = min(scanOffset, queuedOffset[element]);
    queuedKeys = queuedKeys | (queuedOffset[element] != NONE -> bit(element) : 0);
    isPublishing = isPublishing && version[element] == highestVersion[element]
  }
}

inline changeRow() {
  version[key]++;
  highestVersion[key] = max(highestVersion[key], version[key])
}

inline writeRow(rowKey, rowVersion) {
  assert(rowVersion > lastVersion[rowKey]); /* P2: versions strictly increase. */
  lastVersion[rowKey] = rowVersion;
  lastOffset[rowKey] = endOffset;
  endOffset++
}

inline resetEdge() {
  failureCount++;
  inspectOwner();
  settledOffsets = settledOffsets & ~(bit(scanOffset) - 1);
#ifndef SETTLE_ACROSS_SUBSCRIPTIONS
  settledFromOffset = NONE;
#endif
  inFlightKey = NONE;
  inFlightOffset = NONE;
  isFirstFrame = true;
  isAwaitingConfirmation = false;
  isSnapshotSpilled = false;
  subscriptionOffset = NONE;
  snapshotKeys = 0;
  frameVersion = NONE;
  isFrameSnapshotComplete = false;
  forEachKey { writtenVersion[element] = 0 }
}

/* RowSender.sendRows, for a frame with the row of `sentKey`, or with none. */
inline sendFrame(sentKey) {
  inspectOwner();
  if
  :: isPublishing ->
     if
     :: isFirstFrame ->
        isFirstFrame = false;
        snapshotKeys = queuedKeys;
#ifndef SNAPSHOT_ENDS_IN_SPILL
        isSnapshotSpilled = isSpilled;
#endif
        forEachKey {
          writtenVersion[element] =
            (lastOffset[element] >= scanOffset && !(settledOffsets & bit(lastOffset[element])) -> lastVersion[element] : 0)
        }
        settledOffsets = (failureCount < FAILURE_COUNT -> settledOffsets : 0)
     :: !isFirstFrame && isSnapshotSpilled && spillOffset >= subscriptionOffset ->
#ifndef SNAPSHOT_ENDS_WITH_SPILL
        snapshotKeys = queuedKeys;
#endif
        subscriptionOffset = NONE;
        isSnapshotSpilled = false
     :: else
     fi;
     frameVersion = 0;
     forEachKey {
       if
       :: element == sentKey ->
          frameVersion = version[element];
          inFlightKey = element;
          inFlightOffset = queuedOffset[element];
          queuedOffset[element] = NONE;
#ifndef MARK_NOT_CLEARED
          markedKeys = markedKeys & ~bit(element);
#endif
          snapshotKeys = snapshotKeys & ~bit(element)
       :: else
       fi
     }
     isFrameSnapshotComplete = snapshotKeys == 0 && !isSnapshotSpilled;
     isAwaitingConfirmation = true
  :: else
  fi
}

proctype Key(byte key) {
end:
  do
  :: d_step { /* Changes, and is queued. */
       version[key] < VERSION_COUNT;
       changeRow();
       queuedOffset[key] = (queuedOffset[key] == NONE -> newRowOffset : queuedOffset[key])
     }
  :: d_step { /* Changes, and is spilled. */
       version[key] < VERSION_COUNT && queuedOffset[key] == NONE;
       changeRow();
       spillOffset = newRowOffset;
       markedKeys = markedKeys | bit(key);
       unsavedMarkKeys = unsavedMarkKeys | bit(key);
       storedMarkedKeys = storedMarkedKeys & ~bit(key);
       hasNewMarks = true
     }
  :: d_step { /* A scan returns the key. It may return any key, and more than once. */
       isScanning;
       scanKeys = scanKeys & ~bit(key);
       if
       ::
#ifndef QUEUE_UNMARKED_ROW
          (markedKeys & bit(key)) &&
#endif
          queuedOffset[key] == NONE -> queuedOffset[key] = newRowOffset
       :: else
       fi
     }
  :: d_step { !isAwaitingConfirmation && queuedOffset[key] != NONE; sendFrame(key) }
  od
}

init {
  byte key, newVersion;
  atomic { for (key : 0 .. KEY_COUNT - 1) { run Key(key) }; key = 0 }
end:
  do
  :: d_step { isFirstFrame; sendFrame(NONE) }
  :: d_step { /* The sink commits the frame. */
       frameVersion != NONE;
       if
       :: frameVersion > 0 && frameVersion > writtenVersion[inFlightKey] ->
          writeRow(inFlightKey, frameVersion)
       :: else
       fi;
       forEachKey { writtenVersion[element] = (isFrameSnapshotComplete -> 0 : writtenVersion[element]) }
#ifdef SETTLE_UNCONFIRMED_FRAME
       settleRange();
#endif
       frameVersion = NONE;
       isFrameSnapshotComplete = false
     }
  :: d_step { /* A status arrives. */
       inspectOwner();
       confirmedOffset = (isPublishing -> endOffset : confirmedOffset);
       if
       :: isAwaitingConfirmation && frameVersion == NONE ->
          isAwaitingConfirmation = false;
          /* No scan follows the last subscription, so its range would only add states. */
          settledFromOffset = (KEEPS_PROGRESS && failureCount < FAILURE_COUNT -> min(settledFromOffset, endOffset) : NONE);
          settleRange();
          subscriptionOffset = (isSnapshotSpilled -> min(subscriptionOffset, endOffset) : NONE);
          inFlightKey = NONE;
          inFlightOffset = NONE
       :: else
       fi
     }
  :: d_step { /* Captures a checkpoint. */
       !isCheckpointUnconfirmed;
       isCheckpointUnconfirmed = true;
       unsavedMarkKeys = 0;
       hasCapturedMarks = hasNewMarks;
       capturedOffset = (hasNewMarks -> confirmedOffset : 0);
       hasNewMarks = false
     }
  :: d_step { /* The checkpoint is confirmed. */
       isCheckpointUnconfirmed;
       isCheckpointUnconfirmed = false;
       storedMarkedKeys = markedKeys & ~unsavedMarkKeys;
       hasStoredMarks = hasStoredMarks || hasCapturedMarks;
       storedOffset = (hasCapturedMarks -> capturedOffset : storedOffset);
       capturedOffset = 0;
       hasCapturedMarks = false
     }
  :: d_step { /* Starts a scan. */
#ifdef SCAN_BEFORE_CONFIRMATION
       !isScanning && hasCapturedMarks;
       hasCapturedMarks = false;
#else
       !isScanning && hasStoredMarks;
#endif
       hasStoredMarks = false;
       isScanning = true;
       scannedOffset = storedOffset;
       storedOffset = 0;
       scanKeys = storedMarkedKeys & markedKeys
     }
  :: d_step { /* The scan is abandoned, as it is by a restart before its first key. */
       isScanning;
       isScanning = false;
       scanKeys = 0;
       storedOffset = (hasStoredMarks -> storedOffset : scannedOffset);
       scannedOffset = 0;
       hasStoredMarks = true
     }
  :: d_step { /* The scan ends. Only rows that were marked after its checkpoint remain. */
       isScanning && scanKeys == 0;
       isScanning = false;
#ifdef ADVANCE_TO_CONFIRMED_OFFSET
       scannedOffset = confirmedOffset;
#endif
#ifdef END_WITH_NEW_MARKS
       spillOffset = NONE;
#else
       spillOffset = (hasNewMarks || hasCapturedMarks || hasStoredMarks -> scannedOffset : NONE);
#endif
       scannedOffset = 0
     }
  :: d_step { /* The sink subscribes again. */
       failureCount < FAILURE_COUNT;
       if
       :: inFlightKey != NONE && queuedOffset[inFlightKey] == NONE -> queuedOffset[inFlightKey] = inFlightOffset
       :: else
       fi;
       resetEdge();
       skip
     }
  :: atomic {
       d_step { /* The owner will restart from a checkpoint that is captured now. */
         failureCount < FAILURE_COUNT;
         inspectOwner();
#ifdef SAVE_NEWEST_OFFSET
         scanOffset = confirmedOffset;
#endif
         confirmedOffset = scanOffset;
#ifdef SPILL_NOT_SAVED
         spillOffset = NONE;
#else
         spillOffset = (isSpilled -> scanOffset : NONE);
#endif
         forEachKey {
           queuedOffset[element] = ((queuedKeys & bit(element)) || inFlightKey == element -> scanOffset : NONE)
         }
         resetEdge();
         storedMarkedKeys = markedKeys;
         hasStoredMarks = isSpilled;
         isScanning = KEEPS_PROGRESS && isScanning;
         scanKeys = (isScanning -> scanKeys : 0);
         scannedOffset = (isScanning -> scannedOffset : 0);
#ifdef RESUMED_SCAN_IS_THE_LAST
         hasStoredMarks = isSpilled && !isScanning;
#endif
         storedOffset = (isScanning -> scannedOffset : (isSpilled -> scanOffset : 0));
         capturedOffset = 0;
         unsavedMarkKeys = 0;
         hasNewMarks = false;
         hasCapturedMarks = false;
         isCheckpointUnconfirmed = false
       }
       do /* Before it fails, the old epoch may write any versions that the topic lacks. */
       :: select(key : 0 .. KEY_COUNT - 1);
          select(newVersion : 1 .. VERSION_COUNT);
          if
          :: newVersion > lastVersion[key] && newVersion >= version[key] ->
             highestVersion[key] = max(highestVersion[key], newVersion);
             writeRow(key, newVersion)
          :: else -> break
          fi
       :: break
       od;
       key = 0;
       newVersion = 0
     }
  :: d_step { /* P1: when nothing is unconfirmed, the topic has the owner's versions. */
       inspectOwner();
       forEachKey {
         assert(!isPublishing || isSpilled || queuedKeys != 0 || inFlightKey != NONE ||
                lastVersion[element] == version[element])
       }
       skip
     }
  od
}
