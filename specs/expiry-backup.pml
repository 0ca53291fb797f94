/*
 * An expired window stays expired when its owner is rebuilt: R13.
 *
 * A backup is the number 2 * (the owner's rebuild count) + (1 if the window may have expired).
 * Two partial tasks store it. They restart from either checkpoint, and one of them may lose its
 * state. The owner is rebuilt once, and may then restart without a checkpoint.
 *
 * Two properties are asserted. The rebuilt owner never publishes a window that had expired. And
 * once it has published the window, with late events, it never takes the old backup's counts.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK FAILURE_COUNT=4 NO_WAIT ONE_PARTIAL_TASK ONE_CHECKPOINT PUBLISH_WHILE_RESTORING
 */

#define max(a, b) ((a) > (b) -> (a) : (b))

#ifndef NO_WAIT
#define NO_WAIT 0
#endif
#ifndef ONE_PARTIAL_TASK
#define ONE_PARTIAL_TASK 0
#endif
#ifndef ONE_CHECKPOINT
#define ONE_CHECKPOINT 0
#endif
#ifndef PUBLISH_WHILE_RESTORING
#define PUBLISH_WHILE_RESTORING 0
#endif

byte failureCount, ownerBackup;
byte backup[2], newerCheckpoint[2], olderCheckpoint[2], confirmed[2], durable[2];
bool hasExpired, hasPublishedAgain;

#define isReplicated (durable[0] >= ownerBackup && (durable[1] >= ownerBackup || ONE_PARTIAL_TASK))

active [2] proctype runPartialTask() {
end:
  do
  :: backup[_pid] = max(backup[_pid], ownerBackup)
  :: d_step {
       olderCheckpoint[_pid] = newerCheckpoint[_pid];
       newerCheckpoint[_pid] = backup[_pid];
       durable[_pid] = (ONE_CHECKPOINT -> backup[_pid] : confirmed[_pid]);
       confirmed[_pid] = backup[_pid]
     }
  :: atomic {
       failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: true
       :: newerCheckpoint[_pid] = olderCheckpoint[_pid]
       :: _pid == 0 -> newerCheckpoint[0] = 0; olderCheckpoint[0] = 0
       fi;
       backup[_pid] = newerCheckpoint[_pid];
       confirmed[_pid] = 0;
       durable[_pid] = 0
     }
  od
}

active proctype runOwner() {
end:
  do
  :: d_step { ownerBackup == 0 -> ownerBackup = 1 }
  :: d_step { ownerBackup == 1 && (isReplicated || NO_WAIT) -> hasExpired = true }
  :: d_step {
       failureCount < FAILURE_COUNT;
       failureCount++;
       ownerBackup = 2 + max(backup[0], backup[1]) % 2
     }
  :: d_step {
       ownerBackup >= 2 && (isReplicated || PUBLISH_WHILE_RESTORING);
       if
       :: ownerBackup == 2 -> assert(!hasExpired); hasPublishedAgain = true
       :: else -> assert(!hasPublishedAgain); hasExpired = true
       fi
     }
  od
}
