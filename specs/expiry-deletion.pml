/*
 * An expired window never returns, even if objects are deleted or replaced by backups: R13.
 *
 * An owner and its partial task restart at any time, and each restart may delete all the task's
 * objects or restore older ones. No source notices that. expiry-backup.pml covers the count.
 *
 * Two properties are asserted. The owner never publishes an expired window.
 * And no repair is needed unless the owner's objects were deleted.
 *
 * With EARLIER_RELEASE the horizon has no record, and no backup is restored. The window may then
 * return, but only after an accepted loss.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=5 NO_HORIZON_CHECK NO_WAIT_FOR_RECORD EARLY_RECORD
 * CHECK FAILURE_COUNT=5,EARLIER_RELEASE=1 NO_RECORD_CHECK NO_WAIT_FOR_RECORD ANY_EPOCH_IS_NEW
 */

#ifndef NO_RECORD_CHECK
#define NO_RECORD_CHECK 0
#endif
#ifndef NO_WAIT_FOR_RECORD
#define NO_WAIT_FOR_RECORD 0
#endif
#ifndef NO_HORIZON_CHECK
#define NO_HORIZON_CHECK 0
#endif
#ifndef EARLIER_RELEASE
#define EARLIER_RELEASE 0
#endif
#ifndef EARLY_RECORD
#define EARLY_RECORD 0
#endif
#ifndef ANY_EPOCH_IS_NEW
#define ANY_EPOCH_IS_NEW 0
#endif

mtype = { MISSING, UNKNOWN, LIVE, EXPIRED };

mtype ownerWindow = LIVE, ownerCheckpoint = MISSING, backup = LIVE, partialCheckpoint = MISSING;
bool isRecorded, isRecordRequested, hasOwnerFailed, hasLostObjects, hasExpired, isLossAccepted;
bool isRebuilt, isHorizonRequested, isHorizonRecorded;
byte failureCount;

active proctype runPartialTask() {
end:
  do
  :: d_step { ownerCheckpoint == EXPIRED -> backup = EXPIRED }
  :: d_step { backup == UNKNOWN && ownerWindow == LIVE && !hasOwnerFailed -> backup = LIVE }
  :: partialCheckpoint = backup
  :: atomic {
       failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: partialCheckpoint = MISSING
       :: !EARLIER_RELEASE -> partialCheckpoint = LIVE
       fi;
       backup = (partialCheckpoint != MISSING -> partialCheckpoint
                                               : (ANY_EPOCH_IS_NEW -> LIVE : UNKNOWN))
     }
  od
}

active proctype runOwner() {
end:
  do
  :: d_step {
       !hasOwnerFailed && ownerWindow == LIVE;
       assert(!hasExpired || (EARLIER_RELEASE && isLossAccepted))
     }
  :: d_step { !hasOwnerFailed && ownerWindow == LIVE -> ownerWindow = EXPIRED }
  :: d_step { !hasOwnerFailed -> ownerCheckpoint = ownerWindow }
  :: d_step { ownerCheckpoint != MISSING || EARLY_RECORD -> isRecordRequested = true }
  :: d_step {
       !EARLIER_RELEASE && ownerCheckpoint == EXPIRED && partialCheckpoint == EXPIRED;
       isHorizonRequested = true
     }
  :: d_step {
       ownerCheckpoint == EXPIRED && partialCheckpoint == EXPIRED &&
           ((EARLIER_RELEASE -> isRecorded : isHorizonRecorded) || NO_WAIT_FOR_RECORD);
       hasExpired = true
     }
  :: d_step {
       !hasOwnerFailed && ownerWindow == UNKNOWN;
       isLossAccepted = isLossAccepted || backup == UNKNOWN;
       ownerWindow = (isHorizonRecorded -> EXPIRED : (backup == UNKNOWN -> LIVE : backup))
     }
  :: atomic {
       failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: ownerCheckpoint = MISSING; hasLostObjects = true
       :: !EARLIER_RELEASE -> ownerCheckpoint = LIVE
       fi;
       isRecordRequested = false;
       isHorizonRequested = false;
       hasOwnerFailed = ownerCheckpoint == MISSING && isRecorded && !NO_RECORD_CHECK;
       assert(!hasOwnerFailed || hasLostObjects);
       ownerWindow = (ownerCheckpoint != MISSING -> ownerCheckpoint : (isRebuilt -> UNKNOWN : LIVE));
       ownerWindow =
           (ownerWindow == LIVE && isHorizonRecorded && !NO_HORIZON_CHECK -> UNKNOWN : ownerWindow)
     }
  od
}

active proctype runCoordinator() {
end:
  do
  :: d_step { isRecordRequested -> isRecorded = true }
  :: d_step { isHorizonRequested -> isHorizonRecorded = true }
  :: d_step {
       hasOwnerFailed;
       hasOwnerFailed = false;
       isRecorded = false;
       isRebuilt = true;
       ownerWindow = UNKNOWN
     }
  od
}
