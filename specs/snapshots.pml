/*
 * Snapshots that hold only the rows above the owner's stamp: R7 and R9. A restarted owner publishes
 * no slot below one that it has published, and it lacks no change once the edge is drained.
 *
 * A partial task applies EVENT_COUNT events, of which event i has key (EVENT_KEYS >> i) & 1. Its
 * change log and its queue hold one key each. The two tasks restart FAILURE_COUNT times in all, from
 * a checkpoint of any age or from none. The model delivers a frame when it is sent, since a lost or
 * unapplied frame only causes a new subscription.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EVENT_COUNT=4,EVENT_KEYS=2,FAILURE_COUNT=3 STAMPS_RESTART LOG_IS_ALWAYS_TRUSTED LOG_IS_NOT_SAVED NO_PARTIAL_BARRIER
 * CHECK EVENT_COUNT=4,EVENT_KEYS=2,FAILURE_COUNT=3 OVERFLOW_IS_FORGOTTEN STAMP_PASSES_UNQUEUED_ROWS SNAPSHOT_ENDS_BEFORE_ITS_SCAN
 */

#define NONE 255
#define bit(element) (1 << (element))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Partial { byte cursor, versions[2], stamps[2], loggedKeys, forgottenStamp }
Partial partial, partialCheckpoint;
typedef Owner { byte slots[2], coveredStamp }
Owner owner, ownerCheckpoint;

/* The partial task's memory. Sets of keys are bit masks. */
byte epoch, lastStamp, head, queuedKeys, scannedKeys, snapshotKeys, nextScanStamp;
bool isSnapshotUnqueued = true;

bool hasSnapshot;
byte sentOffset, failureCount, publishedSlots[2];

hidden byte key;

#define hasUnqueuedRows (scannedKeys != 0 || nextScanStamp != NONE)
#ifdef NO_PARTIAL_BARRIER
#define hasPassedBarrier true
#else
#define hasPassedBarrier (partial.cursor >= head)
#endif

inline copyPartial(target, source, factor) {
  target.cursor = factor * source.cursor;
  target.loggedKeys = factor * source.loggedKeys;
  target.forgottenStamp = factor * source.forgottenStamp;
  for (key : 0 .. 1) {
    target.versions[key] = factor * source.versions[key];
    target.stamps[key] = factor * source.stamps[key]
  }
  skip
}

inline copyOwner(target, source, factor) {
  target.slots[0] = factor * source.slots[0];
  target.slots[1] = factor * source.slots[1];
  target.coveredStamp = factor * source.coveredStamp
}

inline subscribe() {
  nextScanStamp = owner.coveredStamp;
  scannedKeys = 0;
  snapshotKeys = 0;
#ifndef SNAPSHOT_ENDS_BEFORE_ITS_SCAN
  isSnapshotUnqueued = true
#endif
}

inline restartPartial(hasCheckpoint) {
  failureCount++;
  copyPartial(partial, partialCheckpoint, hasCheckpoint);
#ifdef LOG_IS_NOT_SAVED
  partial.loggedKeys = 0;
  partial.forgottenStamp = 0;
#endif
#ifndef STAMPS_RESTART
  epoch++;
#endif
  lastStamp = epoch * (EVENT_COUNT + 1);
  head = sentOffset;
  queuedKeys = 0;
  subscribe()
}

inline restartOwner(hasCheckpoint) {
  failureCount++;
  copyOwner(owner, ownerCheckpoint, hasCheckpoint);
  hasSnapshot = false;
  subscribe()
}

/* PartialInput.finishFrame, and a read of both keys. */
inline finishFrame() {
  hasSnapshot = hasSnapshot || (!isSnapshotUnqueued && snapshotKeys == 0);
  if
  ::
#ifndef STAMP_PASSES_UNQUEUED_ROWS
     !hasUnqueuedRows &&
#endif
     queuedKeys == 0 ->
     owner.coveredStamp = max(owner.coveredStamp, lastStamp);
     assert(owner.slots[0] >= partial.versions[0] && owner.slots[1] >= partial.versions[1]) /* P1 */
  :: else
  fi;
  for (key : 0 .. 1) {
    assert(!hasSnapshot || owner.slots[key] >= publishedSlots[key]); /* P2 */
    publishedSlots[key] = (hasSnapshot -> owner.slots[key] : publishedSlots[key])
  }
  skip
}

inline sendRow(sentKey) {
  owner.slots[sentKey] = partial.versions[sentKey];
  queuedKeys = queuedKeys & ~bit(sentKey);
  snapshotKeys = snapshotKeys & ~bit(sentKey);
  finishFrame()
}

inline maybeEndScan() {
  snapshotKeys = (isSnapshotUnqueued && scannedKeys == 0 -> queuedKeys : snapshotKeys);
  isSnapshotUnqueued = isSnapshotUnqueued && scannedKeys != 0
}

init {
end:
  do
  :: d_step { /* PartialTask.applyDelta. */
       partial.cursor < EVENT_COUNT;
       key = (EVENT_KEYS >> partial.cursor) & 1;
       partial.cursor++;
       sentOffset = max(sentOffset, partial.cursor);
       partial.forgottenStamp =
         (partial.loggedKeys == bit(1 - key) -> partial.stamps[1 - key] : partial.forgottenStamp);
       partial.loggedKeys = bit(key);
       partial.versions[key]++;
       lastStamp++;
       partial.stamps[key] = max(partial.stamps[key], lastStamp);
       if
       :: queuedKeys == 0 || (queuedKeys & bit(key)) -> queuedKeys = queuedKeys | bit(key)
       :: else ->
#ifndef OVERFLOW_IS_FORGOTTEN
          nextScanStamp = min(nextScanStamp, lastStamp - 1);
#endif
          skip
       fi
     }
  :: d_step { /* Starts a ChangedKeyScan. */
       hasPassedBarrier && scannedKeys == 0 && nextScanStamp != NONE;
       scannedKeys = (partial.stamps[0] > nextScanStamp) + 2 * (partial.stamps[1] > nextScanStamp);
#ifdef LOG_IS_ALWAYS_TRUSTED
       scannedKeys = scannedKeys & partial.loggedKeys;
#else
       scannedKeys = scannedKeys & (nextScanStamp >= partial.forgottenStamp -> partial.loggedKeys : 3);
#endif
       nextScanStamp = NONE;
       maybeEndScan()
     }
  :: d_step { /* Queues a round of one key. */
       scannedKeys != 0;
       key = (scannedKeys & 1 -> 0 : 1);
       scannedKeys = scannedKeys & ~bit(key);
       queuedKeys = queuedKeys | bit(key);
       maybeEndScan()
     }
  :: d_step { hasPassedBarrier && (queuedKeys & bit(0)); sendRow(0) }
  :: d_step { hasPassedBarrier && (queuedKeys & bit(1)); sendRow(1) }
  :: d_step { hasPassedBarrier; finishFrame() } /* A notice. */
  :: d_step { subscribe() }
  :: d_step { copyPartial(partialCheckpoint, partial, 1) }
  :: d_step { copyOwner(ownerCheckpoint, owner, 1) }
  :: d_step { failureCount < FAILURE_COUNT; restartPartial(1) }
  :: d_step { failureCount < FAILURE_COUNT; restartPartial(0) }
  :: d_step { failureCount < FAILURE_COUNT; restartOwner(1) }
  :: d_step { failureCount < FAILURE_COUNT; restartOwner(0) }
  od
}
