/*
 * An owner that falls back to any checkpoint, to its backup or to the empty state neither removes
 * a published late event nor publishes an expired window: R13 and R15.
 *
 * The model has one window and one late event. Checkpoint 0 is the empty state. Any checkpoint
 * can become unreadable, and readable again, as it does on a worker that has cached its runs. A
 * manifest write of a crashed epoch can land at any later time.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK CHECKPOINT_COUNT=6,CRASH_COUNT=2 NO_FENCE NO_ABANDONMENT RESTORE_BEFORE_BACKUP HORIZON_BEFORE_BACKUP
 */

#ifndef NO_FENCE
#define NO_FENCE 0
#endif
#ifndef NO_ABANDONMENT
#define NO_ABANDONMENT 0
#endif
#ifndef RESTORE_BEFORE_BACKUP
#define RESTORE_BEFORE_BACKUP 0
#endif
#ifndef HORIZON_BEFORE_BACKUP
#define HORIZON_BEFORE_BACKUP 0
#endif

#define ANNOUNCED 1
#define SEALED 2
#define EVENT_READ 4
#define EVENT_COUNTED 8

byte checkpoints[CHECKPOINT_COUNT + 1], checkpointCount, crashCount;

/* The manifest. Bit i of abandoned is checkpoint i. */
byte backup, abandoned;

/* The current epoch, and the checkpoint of a manifest write whose tag is still current. */
byte state, confirmed, retained, skipped, pendingBackup;
bool isWithheld;

bool wasEventRead, wasEventPublished, hasExpired;

active proctype runOwner() {
  byte index;
end:
  do
  :: state = state | ANNOUNCED
  :: d_step {
       !(state & EVENT_READ);
       state = state | EVENT_READ | (state & SEALED -> 0 : EVENT_COUNTED);
       wasEventRead = true
     }
  :: d_step {
       checkpointCount < CHECKPOINT_COUNT;
       checkpointCount++;
       checkpoints[checkpointCount] = state;
       retained = confirmed;
       confirmed = checkpointCount;
       isWithheld = isWithheld && retained == 0
     }
  :: d_step { retained > backup -> pendingBackup = retained }
  :: d_step { pendingBackup != 0 -> backup = pendingBackup; pendingBackup = 0; abandoned = 0 }
  :: d_step { skipped != 0 -> abandoned = abandoned | skipped; skipped = 0 }
  :: atomic {
       /* The barrier (R7). */
       skipped == 0 && (state & EVENT_READ || !wasEventRead);
       if
       :: checkpoints[retained] & ANNOUNCED -> state = state | SEALED
       :: checkpoints[(HORIZON_BEFORE_BACKUP -> retained : backup)] & SEALED -> hasExpired = true
       :: !isWithheld && !(checkpoints[backup] & SEALED && hasExpired) ->
          assert(!hasExpired && (state & EVENT_COUNTED || !wasEventPublished));
          wasEventPublished = (state & EVENT_COUNTED) != 0
       :: true
       fi
     }
  :: atomic {
       crashCount < CRASH_COUNT;
       crashCount++;
       index = checkpointCount;
       skipped = 0;
       do
       :: index > (RESTORE_BEFORE_BACKUP -> 0 : backup) ->
          skipped = (NO_ABANDONMENT -> 0 : skipped | (1 << index));
          index--
       :: index <= backup || !(abandoned & (1 << index)) -> break
       od;
       state = checkpoints[index];
       isWithheld = (state & ANNOUNCED) != 0;
       pendingBackup = (NO_FENCE -> pendingBackup : 0);
       confirmed = 0;
       retained = 0;
       index = 0
     }
  od
}
