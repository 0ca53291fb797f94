/*
 * The result topic gets an id once within its retention, and loses none: R17.
 *
 * One id has COPY_COUNT copies, each in a partition of its own, so an owner applies them in any
 * order. From sink.pml this model takes that only the
 * newest owner and sink act, and that a scan sees every earlier commit in its range. The owner and
 * the sink fail FAILURE_COUNT times in all. Rows of other ids move the topic's end offset.
 *
 * The row has two entries, an old one and a new one, as the store's runs do. A compaction may merge
 * them, or expire the old one. The two retained checkpoints are one here, which may be arbitrarily old.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK COPY_COUNT=2,FAILURE_COUNT=2 NO_WRITTEN_FLAG SCAN_COMPARES_VALUES NO_BARRIER QUEUE_IN_FLIGHT
 * CHECK COPY_COUNT=2,FAILURE_COUNT=2 EXPIRY_BY_WALL_CLOCK EXPIRY_IGNORES_QUEUE EXPIRY_DURING_CHECKPOINT
 * CHECK COPY_COUNT=2,FAILURE_COUNT=2 EXPIRY_OF_UNWRITTEN_ROW FLAG_AT_SEND
 * CHECK COPY_COUNT=3,FAILURE_COUNT=0 EXPIRY_OF_NEW_ENTRY DUPLICATE_IS_NOT_CONFIRMED
 */

#define RETENTION 1
#define MAX_TIME 3
#define NONE 15
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* An entry holds a copy from 1 to COPY_COUNT, or else WRITTEN with a time, or else NONE. */
#define WRITTEN 0

byte time, failureCount, producedCount;
byte ackTimes[COPY_COUNT + 1];

/* The result partition. */
byte endOffset, lastCopy, lastOffset, writtenCopies;
bool hasOtherRow;

typedef OwnerState {
  byte appliedCopies; /* A set, as are headCopies and writtenCopies. */
  byte oldValue = NONE, oldTime, newValue = NONE, newTime;
  byte confirmedOffset, queuedOffset = NONE
}
OwnerState owner, saved, captured;
bool isCapturing;
byte headCopies, inFlightOffset = NONE;

/* The owner expires the entries with a time below this one. */
byte horizon;

/* The open frame. Its value is WRITTEN if it omits the row. */
byte frameValue = NONE, frameScanOffset;
bool isSnapshot = true, isCommitted, hasConfirmedFrame;

#define bit(copy) (1 << (copy))
#define allCopies (bit(producedCount + 1) - 2)
#define isApplied(copy) (owner.appliedCopies & bit(copy))
#define ackOrNow(copy) ((copy) <= producedCount && !isApplied(copy) -> ackTimes[(copy) % (COPY_COUNT + 1)] : time)
#define completeThrough min(ackOrNow(1), min(ackOrNow(2), ackOrNow(3)))
#define scanOffset min(owner.confirmedOffset, min(owner.queuedOffset, inFlightOffset))
#define isUnconfirmed (min(owner.queuedOffset, inFlightOffset) != NONE)
#ifdef NO_BARRIER
#define isPublishing true
#else
#define isPublishing ((headCopies & ~owner.appliedCopies) == 0)
#endif

inline copyState(to, from) {
  to.appliedCopies = from.appliedCopies;
  to.oldValue = from.oldValue;
  to.oldTime = from.oldTime;
  to.newValue = from.newValue;
  to.newTime = from.newTime;
  to.confirmedOffset = from.confirmedOffset;
  to.queuedOffset = from.queuedOffset
}

inline applyCopy(copy) {
  owner.appliedCopies = owner.appliedCopies | bit(copy);
  /* The rank of the values is unrelated to their order, so the later copy wins here. */
  owner.newValue = (owner.newValue == WRITTEN -> WRITTEN : copy);
#ifdef QUEUE_IN_FLIGHT
  owner.queuedOffset = min(owner.queuedOffset, owner.confirmedOffset)
#else
  owner.queuedOffset = min(owner.queuedOffset, (inFlightOffset == NONE -> owner.confirmedOffset : NONE))
#endif
}

inline markWritten() {
  owner.newValue = WRITTEN;
  owner.newTime = time
}

inline resetSubscription() {
  frameValue = NONE;
  frameScanOffset = 0;
  isCommitted = false;
  isSnapshot = true;
  hasConfirmedFrame = false;
  inFlightOffset = NONE
}

active proctype System() {
end:
  do
  :: d_step { time < MAX_TIME; time++ }
  :: d_step { producedCount < COPY_COUNT; producedCount++; ackTimes[producedCount] = time }
  :: d_step { producedCount >= 1 && !isApplied(1); applyCopy(1) }
  :: d_step { producedCount >= 2 && !isApplied(2); applyCopy(2) }
  :: d_step { producedCount >= 3 && !isApplied(3); applyCopy(3) }
  :: d_step { /* Sends a frame. The first one of a subscription may lack the row. */
       isPublishing && frameValue == NONE && (isSnapshot || owner.queuedOffset != NONE);
       frameScanOffset = scanOffset;
       frameValue = (owner.queuedOffset == NONE -> NONE : min(owner.oldValue, owner.newValue));
#ifdef NO_WRITTEN_FLAG
       frameValue = (frameValue == WRITTEN -> producedCount : frameValue);
#endif
       inFlightOffset = owner.queuedOffset;
#ifdef DUPLICATE_IS_NOT_CONFIRMED
       inFlightOffset = (frameValue == WRITTEN -> NONE : inFlightOffset);
#endif
       frameValue = (frameValue == NONE -> WRITTEN : frameValue);
       owner.queuedOffset = NONE;
#ifdef FLAG_AT_SEND
       if
       :: inFlightOffset != NONE -> markWritten()
       :: else
       fi
#endif
     }
  :: d_step { /* The sink compares a snapshot with its topic, and commits the frame. */
       frameValue != NONE && !isCommitted;
       isCommitted = true;
       if
       :: frameValue == WRITTEN || (isSnapshot && lastCopy > 0 && lastOffset >= frameScanOffset
#ifdef SCAN_COMPARES_VALUES
              && lastCopy == frameValue
#endif
          )
       :: else ->
          assert(!(writtenCopies & bit(frameValue)));
          assert(lastCopy == 0 || ackTimes[frameValue] > ackTimes[lastCopy] + RETENTION);
          writtenCopies = writtenCopies | bit(frameValue);
          lastCopy = frameValue;
          lastOffset = endOffset;
          endOffset++
       fi
     }
  :: d_step { /* A status can have the position after a commit before it confirms that frame. */
       hasConfirmedFrame && owner.confirmedOffset < endOffset;
       owner.confirmedOffset = endOffset
     }
  :: d_step { /* The confirmation. */
       isCommitted;
       if
       :: inFlightOffset != NONE -> markWritten()
       :: else
       fi;
       resetSubscription();
       isSnapshot = false;
       hasConfirmedFrame = true;
       owner.confirmedOffset = endOffset
     }
  :: d_step { !hasOtherRow; hasOtherRow = true; endOffset++ }
  :: d_step { /* Raises the horizon to the topic's complete_through, less the retention. */
#ifndef EXPIRY_IGNORES_QUEUE
       !isUnconfirmed &&
#endif
#ifndef EXPIRY_DURING_CHECKPOINT
       !isCapturing &&
#endif
       isPublishing;
#ifdef EXPIRY_BY_WALL_CLOCK
       horizon = max(horizon + RETENTION, time) - RETENTION
#else
       horizon = max(horizon + RETENTION, completeThrough) - RETENTION
#endif
     }
  :: d_step { /* A compaction merges the entries. */
       owner.newValue != NONE;
       owner.oldValue = min(owner.oldValue, owner.newValue);
       owner.oldTime = max(owner.oldTime, owner.newTime);
       owner.newValue = NONE;
       owner.newTime = 0
     }
  :: d_step { /* A compaction expires the old entry, also for a manifest that is being written. */
#ifdef EXPIRY_OF_UNWRITTEN_ROW
       owner.oldValue != NONE && owner.oldTime < horizon;
#else
       owner.oldValue == WRITTEN && owner.oldTime < horizon;
#endif
       if
       :: isCapturing && captured.oldValue == WRITTEN && captured.oldTime < horizon ->
          captured.oldValue = NONE;
          captured.oldTime = 0
       :: else
       fi;
       owner.oldValue = NONE;
       owner.oldTime = 0
     }
#ifdef EXPIRY_OF_NEW_ENTRY
  :: d_step { owner.newValue == WRITTEN && owner.newTime < horizon; owner.newValue = NONE }
#endif
  :: d_step { /* Captures a checkpoint. */
       !isCapturing && failureCount < FAILURE_COUNT;
       isCapturing = true;
       copyState(captured, owner);
       captured.confirmedOffset = scanOffset;
       captured.queuedOffset = (isUnconfirmed -> scanOffset : NONE)
     }
  :: d_step { isCapturing; isCapturing = false; copyState(saved, captured) }
  :: d_step { /* The sink fails. */
       failureCount < FAILURE_COUNT;
       failureCount++;
       owner.queuedOffset = (owner.queuedOffset == NONE -> inFlightOffset : owner.queuedOffset);
       resetSubscription()
     }
  :: d_step { /* The owner fails. */
       failureCount < FAILURE_COUNT;
       failureCount++;
       copyState(owner, saved);
       copyState(captured, saved);
       isCapturing = false;
       headCopies = allCopies;
       horizon = 0;
       resetSubscription()
     }
  :: d_step { /* Once nothing is pending, the topic has the id, and the row has no record left. */
       producedCount > 0 && owner.appliedCopies == allCopies && !isUnconfirmed && frameValue == NONE;
       assert(lastCopy > 0);
       assert(owner.newValue == WRITTEN || (owner.newValue == NONE && (owner.oldValue == WRITTEN || owner.oldValue == NONE)))
     }
  od
}
