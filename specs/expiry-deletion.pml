/*
 * An expired window returns only after an accepted loss, even if objects are deleted: R13.
 *
 * An owner and its partial task restart at any time, and each restart may delete all the task's
 * objects. No source notices that. expiry-backup.pml covers the fallback to an older checkpoint.
 *
 * Two properties are asserted. The owner publishes an expired window only after an accepted loss.
 * And no repair is needed unless the owner's objects were deleted.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=5 NO_RECORD_CHECK NO_WAIT_FOR_RECORD EARLY_RECORD ANY_EPOCH_IS_NEW
 */

#ifndef NO_RECORD_CHECK
#define NO_RECORD_CHECK 0
#endif
#ifndef NO_WAIT_FOR_RECORD
#define NO_WAIT_FOR_RECORD 0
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
bool isRebuilt;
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
       fi;
       backup = (partialCheckpoint != MISSING -> partialCheckpoint
                                               : (ANY_EPOCH_IS_NEW -> LIVE : UNKNOWN))
     }
  od
}

active proctype runOwner() {
end:
  do
  :: d_step { !hasOwnerFailed && ownerWindow == LIVE -> assert(!hasExpired || isLossAccepted) }
  :: d_step { !hasOwnerFailed && ownerWindow == LIVE -> ownerWindow = EXPIRED }
  :: d_step { !hasOwnerFailed -> ownerCheckpoint = ownerWindow }
  :: d_step { ownerCheckpoint != MISSING || EARLY_RECORD -> isRecordRequested = true }
  :: d_step {
       ownerCheckpoint == EXPIRED && partialCheckpoint == EXPIRED &&
           (isRecorded || NO_WAIT_FOR_RECORD);
       hasExpired = true
     }
  :: d_step {
       !hasOwnerFailed && ownerWindow == UNKNOWN;
       isLossAccepted = isLossAccepted || backup == UNKNOWN;
       ownerWindow = (backup == UNKNOWN -> LIVE : backup)
     }
  :: atomic {
       failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: ownerCheckpoint = MISSING; hasLostObjects = true
       fi;
       isRecordRequested = false;
       hasOwnerFailed = ownerCheckpoint == MISSING && isRecorded && !NO_RECORD_CHECK;
       assert(!hasOwnerFailed || hasLostObjects);
       ownerWindow = (ownerCheckpoint != MISSING -> ownerCheckpoint : (isRebuilt -> UNKNOWN : LIVE))
     }
  od
}

active proctype runCoordinator() {
end:
  do
  :: d_step { isRecordRequested -> isRecorded = true }
  :: d_step {
       hasOwnerFailed;
       hasOwnerFailed = false;
       isRecorded = false;
       isRebuilt = true;
       ownerWindow = UNKNOWN
     }
  od
}
