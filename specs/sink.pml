/*
 * Each version reaches the result topic once, and the last one always does: R10.
 *
 * One key goes through VERSION_COUNT versions. Its owner and its sink may be replaced, and commits
 * may end with an unknown outcome, FAILURE_COUNT times in all. A replaced epoch keeps running.
 * Rows of other keys move the topic's end offset. From barrier.pml this model takes that an owner
 * sends nothing until it has reached every version that a fenced epoch had.
 *
 * The sink may reject a row as oversized, REJECTION_COUNT times. It still confirms the frame, so
 * that other keys continue. The owner keeps the key, without its scan offset, and queues it again.
 *
 * Each edge direction holds one message, which a newer one replaces and which may be delivered
 * late, repeatedly or never.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=2 NO_SCAN NO_PRODUCER_FENCING KEEP_PENDING_ROWS UNCONFIRMED_NOT_SAVED
 * CHECK FAILURE_COUNT=2 OFFSETS_BEFORE_BARRIER OFFSETS_WITHOUT_LEASE SCAN_DURING_TRANSACTION
 * CHECK FAILURE_COUNT=1,REJECTION_COUNT=2 REJECTION_IGNORED REJECTION_NOT_SAVED RETRY_IN_FLIGHT
 */

#ifndef REJECTION_COUNT
#define REJECTION_COUNT 0
#endif
#ifndef VERSION_COUNT
#define VERSION_COUNT 2
#endif
#define NONE 15
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

byte failureCount, rejectionCount;
byte ownerEpoch, sinkEpoch;
byte fencedOwnerCount, fencedSinkCount; /* Leases end in the order of their epochs. */
byte highestVersion;

/* The result partition. Only the key's last record can equal a row that is sent again. */
byte endOffset, lastVersion, lastOffset, producerEpoch;
bool hasOtherRow;

/* The owner's checkpoint. */
byte savedVersion, savedScanOffset;
bool isSavedUnconfirmed;

/* Sink to owner. Subscription ids rise with the sink's epoch. */
byte statusSubscription, statusOwnerEpoch, statusSequence, statusOffset;
bool statusHasRejection;

/* Owner to sink. A version of zero is a frame without a row. */
byte frameSubscription, frameSequence, frameVersion, frameScanOffset;

proctype Owner(byte epoch) {
  byte version, head = NONE, confirmedOffset, subscription, sequence;
  byte queuedOffset = NONE, inFlightOffset = NONE; /* NONE: the key is not queued, not in flight. */
  bool isAwaitingConfirmation, isRejected, isRetryInFlight;
#define hasLease (epoch >= fencedOwnerCount)
#define isPublishing (head != NONE && version >= head)
#define scanOffset min(confirmedOffset, min(queuedOffset, inFlightOffset))

end:
  d_step {
    ownerEpoch >= epoch;
    version = savedVersion;
    confirmedOffset = savedScanOffset;
    queuedOffset = (isSavedUnconfirmed -> savedScanOffset : NONE)
  }
endLoop:
  do
  :: d_step { head == NONE && fencedOwnerCount >= epoch; head = highestVersion }
  :: d_step {
       version < VERSION_COUNT;
       version++;
       highestVersion = max(highestVersion, version);
       queuedOffset = min(queuedOffset, confirmedOffset)
     }
  :: d_step { /* A checkpoint, which a replaced epoch may still write. */
       head != NONE && failureCount < FAILURE_COUNT;
       savedVersion = version;
       savedScanOffset = scanOffset;
#if defined(REJECTION_NOT_SAVED)
       isSavedUnconfirmed = min(queuedOffset, inFlightOffset) != NONE
#elif !defined(UNCONFIRMED_NOT_SAVED)
       isSavedUnconfirmed = min(queuedOffset, inFlightOffset) != NONE || isRejected
#endif
     }
  :: d_step { /* A status arrives. */
       statusOwnerEpoch == epoch && statusSubscription >= subscription && statusSubscription > 0;
       if
       :: statusSubscription > subscription ->
          subscription = statusSubscription;
          sequence = 0;
          isAwaitingConfirmation = false;
          queuedOffset = (queuedOffset == NONE -> inFlightOffset : queuedOffset);
          inFlightOffset = NONE
       :: else
       fi;
       if
       ::
#ifndef OFFSETS_BEFORE_BARRIER
          statusSequence > 0 &&
#endif
          hasLease ->
          confirmedOffset = max(confirmedOffset, statusOffset);
          if
          :: isAwaitingConfirmation && statusSequence == sequence ->
             isAwaitingConfirmation = false;
#ifndef REJECTION_IGNORED
             isRejected = statusHasRejection || (isRejected && !isRetryInFlight);
#endif
             isRetryInFlight = false;
             inFlightOffset = NONE
          :: else
          fi
       :: else
       fi
     }
#ifdef OFFSETS_WITHOUT_LEASE
  :: d_step { isPublishing && !hasLease; confirmedOffset = max(confirmedOffset, statusOffset) }
#endif
  :: d_step { /* Queues a rejected key again. */
#ifndef RETRY_IN_FLIGHT
       !isRetryInFlight &&
#endif
       isRejected;
       queuedOffset = min(queuedOffset, confirmedOffset)
     }
  :: d_step { /* Sends a frame. */
       isPublishing && hasLease && subscription > 0 && !isAwaitingConfirmation &&
           (sequence == 0 || queuedOffset != NONE);
       sequence++;
       frameSubscription = subscription;
       frameSequence = sequence;
       frameVersion = (queuedOffset == NONE -> 0 : version);
       frameScanOffset = scanOffset;
       isRetryInFlight = isRejected && (isRetryInFlight || queuedOffset != NONE);
       inFlightOffset = queuedOffset;
       queuedOffset = NONE;
       isAwaitingConfirmation = true
     }
  :: d_step { /* P1: when nothing is unconfirmed, the topic has the owner's version. */
       isPublishing && hasLease && min(queuedOffset, inFlightOffset) == NONE && !isRejected;
       assert(lastVersion == version)
     }
  od
}

inline subscribe() {
  subscriptionCount++;
  subscribedEpoch = ownerEpoch;
  receivedSequence = 0;
  confirmedSequence = 0;
  hasConfirmedRejection = false;
  heldVersion = NONE;
  heldScanOffset = 0;
#ifndef KEEP_PENDING_ROWS
  readyVersion = NONE;
#endif
  isOpenCurrent = false
}

proctype Sink(byte epoch) {
  byte producer, knownOffset, lastWriteOffset, subscriptionCount, subscribedEpoch;
  byte receivedSequence, confirmedSequence, heldScanOffset;
  byte heldVersion = NONE, readyVersion = NONE, openVersion = NONE;
  bool isOpenCurrent, isInitializing, hasOpenRejection, hasConfirmedRejection;
#define subscriptionId (8 * epoch + subscriptionCount)
#define hasSinkLease (epoch >= fencedSinkCount)

end:
  sinkEpoch >= epoch && fencedSinkCount >= epoch;
endLoop:
  do
  :: d_step { producer == 0 && !isInitializing && hasSinkLease; isInitializing = true }
  :: d_step { /* Takes effect after any pause, so it can fence a successor. */
       isInitializing;
       isInitializing = false;
       producerEpoch++;
       producer = producerEpoch;
       knownOffset = endOffset;
       lastWriteOffset = endOffset;
       subscribe()
     }
  :: d_step { producer > 0 && subscribedEpoch < ownerEpoch; subscribe() }
  :: d_step {
       producer > 0 && hasSinkLease;
       statusSubscription = subscriptionId;
       statusOwnerEpoch = subscribedEpoch;
       statusSequence = confirmedSequence;
       statusHasRejection = hasConfirmedRejection;
       statusOffset = knownOffset
     }
  :: d_step { /* A frame arrives. The first of a subscription waits for a scan. */
       producer > 0 && frameSubscription == subscriptionId && frameSequence == receivedSequence + 1;
       receivedSequence++;
       if
       :: receivedSequence == 1 -> heldVersion = frameVersion; heldScanOffset = frameScanOffset
       :: else -> readyVersion = frameVersion
       fi
     }
  :: d_step { /* The scan. */
#ifndef SCAN_DURING_TRANSACTION
       openVersion == NONE &&
#endif
       producer > 0 && heldVersion != NONE;
       readyVersion = heldVersion;
#ifndef NO_SCAN
       if
       :: lastOffset >= heldScanOffset && lastOffset < lastWriteOffset && lastVersion >= heldVersion ->
          readyVersion = 0
       :: else
       fi;
#endif
       heldVersion = NONE;
       heldScanOffset = 0
     }
  :: d_step { /* Begins a transaction. */
       producer > 0 && hasSinkLease && openVersion == NONE && readyVersion != NONE;
       openVersion = readyVersion;
       readyVersion = NONE;
       isOpenCurrent = true
     }
  :: d_step { /* Its encoding leaves out the row. */
       openVersion != NONE && openVersion > 0 && rejectionCount < REJECTION_COUNT;
       rejectionCount++;
       openVersion = 0;
       hasOpenRejection = true
     }
  :: atomic { /* Commits it. */
       openVersion != NONE;
       if
       ::
#ifndef NO_PRODUCER_FENCING
          producer == producerEpoch &&
#endif
          openVersion > 0 ->
          assert(openVersion > lastVersion); /* P2: versions strictly increase. */
          lastVersion = openVersion;
          lastOffset = endOffset;
          endOffset++;
          knownOffset = endOffset;
          lastWriteOffset = endOffset
       :: openVersion == 0
       :: else -> producer = 0
       fi;
       if
       :: producer > 0 && isOpenCurrent ->
          confirmedSequence = receivedSequence;
          hasConfirmedRejection = hasOpenRejection
       :: producer > 0 && openVersion > 0 && failureCount < FAILURE_COUNT -> failureCount++; producer = 0
       :: producer == 0 || !isOpenCurrent
       fi;
       openVersion = NONE;
       hasOpenRejection = false;
       isOpenCurrent = false
     }
  :: d_step { /* Commits a row of another owner. */
       producer > 0 && producer == producerEpoch && openVersion == NONE && !hasOtherRow;
       hasOtherRow = true;
       endOffset++;
       knownOffset = endOffset
     }
  od
}

init {
  atomic { run Owner(0); run Owner(1); run Owner(2); run Sink(0); run Sink(1); run Sink(2) }
end:
  do
  :: d_step { failureCount < FAILURE_COUNT && ownerEpoch < 2; failureCount++; ownerEpoch++ }
  :: d_step { failureCount < FAILURE_COUNT && sinkEpoch < 2; failureCount++; sinkEpoch++ }
  :: d_step { fencedOwnerCount < ownerEpoch; fencedOwnerCount++ }
  :: d_step { fencedSinkCount < sinkEpoch; fencedSinkCount++ }
  od
}
