/*
 * An expired window never returns, even if its owner loses its checkpoints and its backup: R13.
 *
 * Before the upgrade, a horizon is copied to the partial task and recorded in the cluster state.
 * After it, the horizon is in the owner's backup and the cluster state. Each task may lose all its
 * objects, or get older copies, at any time. An owner without state is rebuilt, and then stops, adopts
 * the partial task's copy, or publishes the window.
 *
 * Two properties are asserted. The owner never publishes an expired window. And it stops only if
 * it has lost its checkpoints and its backup.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=5 NO_WAIT_FOR_RECORD EARLY_RECORD NO_HORIZON_CHECK PUBLISH_WHILE_RESTORING
 */

#ifndef NO_WAIT_FOR_RECORD
#define NO_WAIT_FOR_RECORD 0
#endif
#ifndef EARLY_RECORD
#define EARLY_RECORD 0
#endif
#ifndef NO_HORIZON_CHECK
#define NO_HORIZON_CHECK 0
#endif
#ifndef PUBLISH_WHILE_RESTORING
#define PUBLISH_WHILE_RESTORING 0
#endif

mtype = { LIVE, WRITTEN, UNKNOWN, ADOPTED, STOPPED };

mtype window = LIVE, savedWindow = LIVE;
bool isUpgraded, hasPartialCopy, isHorizonRecorded, isRecordRequested;
bool hasBackup, hasLostState, hasExpired;
byte failureCount;

active proctype runJob() {
end:
  do
  :: d_step { window == LIVE -> assert(!hasExpired) }
  :: d_step { window == LIVE -> window = WRITTEN }
  :: d_step { window != STOPPED -> savedWindow = window }

  /* The earlier release. */
  :: d_step { !isUpgraded && savedWindow == WRITTEN -> hasPartialCopy = true }
  :: d_step { !isUpgraded && hasPartialCopy -> isHorizonRecorded = true }
  :: d_step { !isUpgraded && isHorizonRecorded -> hasExpired = true }
  :: d_step { !isUpgraded -> isUpgraded = true; window = savedWindow }

  :: d_step {
       isUpgraded && (savedWindow == WRITTEN || savedWindow == ADOPTED);
       hasBackup = true
     }
  :: d_step { isUpgraded && (hasBackup || EARLY_RECORD) -> isRecordRequested = true }
  :: d_step { isRecordRequested -> isHorizonRecorded = true }
  :: d_step { hasBackup && (isHorizonRecorded || NO_WAIT_FOR_RECORD) -> hasExpired = true }
  :: d_step { window == ADOPTED && PUBLISH_WHILE_RESTORING -> hasExpired = true }
  :: d_step {
       window == UNKNOWN;
       window = (hasPartialCopy -> ADOPTED
                                : (isHorizonRecorded && !NO_HORIZON_CHECK -> STOPPED : LIVE));
       assert(window != STOPPED || hasLostState)
     }
  :: atomic {
       isUpgraded && failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: hasPartialCopy = false
       :: savedWindow = UNKNOWN; hasBackup = false; hasLostState = true
       fi;
       /* A checkpoint that precedes the recorded horizon is outdated. */
       window = (savedWindow == LIVE && isHorizonRecorded -> UNKNOWN : savedWindow);
       isRecordRequested = false
     }
  od
}
