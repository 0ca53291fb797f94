/*
 * An expired window never returns, even if its owner loses its checkpoints and its backup: R13.
 *
 * Before the upgrade, a horizon is copied to the partial task and recorded in the cluster state.
 * After it, the horizon is in the owner's backup, and the cluster state has only a flag. Each task
 * may lose all its objects at any time. An owner without state is rebuilt, and then stops, adopts
 * the partial task's copy, or publishes the window.
 *
 * Two properties are asserted. The owner never publishes an expired window. And it stops only if
 * the partial task has no copy, or if a horizon may have taken effect since the upgrade.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=5 NO_FLAG_CHECK NO_WAIT_FOR_FLAG EARLY_FLAG NO_HORIZON_CHECK PUBLISH_WHILE_RESTORING
 */

#ifndef NO_FLAG_CHECK
#define NO_FLAG_CHECK 0
#endif
#ifndef NO_WAIT_FOR_FLAG
#define NO_WAIT_FOR_FLAG 0
#endif
#ifndef EARLY_FLAG
#define EARLY_FLAG 0
#endif
#ifndef NO_HORIZON_CHECK
#define NO_HORIZON_CHECK 0
#endif
#ifndef PUBLISH_WHILE_RESTORING
#define PUBLISH_WHILE_RESTORING 0
#endif

mtype = { LIVE, WRITTEN, UNKNOWN, ADOPTED, STOPPED };

mtype window = LIVE, savedWindow = LIVE;
bool isUpgraded, hasPartialCopy, isHorizonRecorded, isFlagRequested, isFlagRecorded;
bool hasBackup, hasHadBackup, hasExpired;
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
       hasBackup = true;
       hasHadBackup = true
     }
  :: d_step { isUpgraded && (hasBackup || EARLY_FLAG) -> isFlagRequested = true }
  :: d_step { isFlagRequested -> isFlagRecorded = true; isHorizonRecorded = false }
  :: d_step { hasBackup && (isFlagRecorded || NO_WAIT_FOR_FLAG) -> hasExpired = true }
  :: d_step { window == ADOPTED && PUBLISH_WHILE_RESTORING -> hasExpired = true }
  :: d_step {
       window == UNKNOWN;
       if
       :: isFlagRecorded && !NO_FLAG_CHECK -> window = STOPPED
       :: else ->
            window = (hasPartialCopy -> ADOPTED
                                     : (isHorizonRecorded && !NO_HORIZON_CHECK -> STOPPED : LIVE))
       fi;
       assert(window != STOPPED || !hasPartialCopy || hasHadBackup)
     }
  :: atomic {
       isUpgraded && failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: hasPartialCopy = false
       :: savedWindow = UNKNOWN; hasBackup = false
       fi;
       window = savedWindow;
       isFlagRequested = false
     }
  od
}
