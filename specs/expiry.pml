/*
 * One window expires while a sink is added to its view: R13.
 *
 * An owner seals the window, stores the seal and the sinks' confirmation of its last row in two
 * checkpoints, and then expires the window. Without that confirmation a successor serves it. A
 * successor restores either checkpoint, once its predecessor is fenced. An epoch feeds the added
 * sink only if it started after the update was stored, and otherwise learns of it at any later time.
 *
 * Two properties are asserted. A window that had not expired when the update succeeded is written
 * to the sink before it expires. And no read finds the window live after it has expired.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EPOCH_COUNT=4 NO_STOP REPLY_BEFORE_REPORT REPLY_BEFORE_FENCE OMIT_SEALED LOW_MAX_HORIZON EXPIRE_ON_SEAL
 */

#define LIVE 0
#define SEALED 1
#define MAYBE_EXPIRED 2
#define EXPIRED 3

#ifndef NO_STOP
#define NO_STOP 0
#endif
#ifndef REPLY_BEFORE_REPORT
#define REPLY_BEFORE_REPORT 0
#endif
#ifndef REPLY_BEFORE_FENCE
#define REPLY_BEFORE_FENCE 0
#endif
#ifndef OMIT_SEALED
#define OMIT_SEALED 0
#endif
#ifndef LOW_MAX_HORIZON
#define LOW_MAX_HORIZON 0
#endif
#ifndef EXPIRE_ON_SEAL
#define EXPIRE_ON_SEAL 0
#endif

/* The epoch that holds the lease. While it is revoked, its successor waits for the fence. */
byte epoch = 1, window, sealedCheckpointCount;
bool knowsSink, feedsSink, isFilling, isConfirmed, isRevoked;

byte olderCheckpoint, newerCheckpoint;
bool isUpdateStored, hasReplied, isRequired, isWritten, hasExpired;

active proctype runJob() {
end:
  do
  :: d_step { !isUpdateStored -> isUpdateStored = true }
  :: d_step { isUpdateStored -> knowsSink = true }
  :: d_step {
       isUpdateStored && !hasReplied &&
         (isRevoked -> REPLY_BEFORE_FENCE : (knowsSink || REPLY_BEFORE_REPORT));
       hasReplied = true;
       isRequired = !hasExpired
     }
  :: d_step { window == LIVE -> window = SEALED }
  :: d_step { window != LIVE && !isFilling -> isConfirmed = true }
  :: d_step {
       olderCheckpoint = newerCheckpoint;
       newerCheckpoint =
         (window == SEALED && isConfirmed && knowsSink == feedsSink && !LOW_MAX_HORIZON
            -> MAYBE_EXPIRED : window);
       if
       :: window != LIVE && (isConfirmed || EXPIRE_ON_SEAL) && sealedCheckpointCount < 2 ->
            sealedCheckpointCount++
       :: else
       fi
     }
  :: d_step { isFilling -> isFilling = false; isWritten = true }
  :: d_step {
       sealedCheckpointCount == 2 && isConfirmed && (knowsSink == feedsSink || NO_STOP);
       assert(!isRequired || isWritten);
       window = EXPIRED;
       hasExpired = true
     }
  :: d_step { window <= SEALED -> assert(!hasExpired) }
  :: d_step { epoch < EPOCH_COUNT -> isRevoked = true }
  :: atomic {
       isRevoked;
       if
       :: window = olderCheckpoint; newerCheckpoint = olderCheckpoint
       :: window = newerCheckpoint
       fi;
       epoch++;
       isRevoked = false;
       sealedCheckpointCount = 0;
       isConfirmed = false;
       knowsSink = isUpdateStored;
       feedsSink = isUpdateStored;
       isFilling = feedsSink && (OMIT_SEALED -> window == LIVE : window != EXPIRED)
     }
  od
}
