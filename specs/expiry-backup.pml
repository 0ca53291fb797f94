/*
 * An expired window stays expired when its owner restores its backup: R13.
 *
 * An owner seals one window, and its sink confirms the last row. The result topic may lose that row
 * again. The backup is a copy of the older checkpoint, and its manifest is written at any later time,
 * also after the epoch has ended. A successor loads either checkpoint or the backup before its
 * fence, and all other checkpoints are deleted, so that no listing reveals them.
 *
 * The property is that no read finds the window live after it has expired. A successor does not
 * serve a window that its checkpoint holds as written.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EPOCH_COUNT=3,CHECKPOINT_COUNT=6 NO_WAIT SEAL_SUFFICES READ_BEFORE_FENCE NO_COMPARE_AND_SWAP KEEP_WRITTEN_TIME
 */

#define LIVE 0
#define SEALED 1
#define WRITTEN 2

#ifndef NO_WAIT
#define NO_WAIT 0
#endif
#ifndef SEAL_SUFFICES
#define SEAL_SUFFICES 0
#endif
#ifndef READ_BEFORE_FENCE
#define READ_BEFORE_FENCE 0
#endif
#ifndef NO_COMPARE_AND_SWAP
#define NO_COMPARE_AND_SWAP 0
#endif
#ifndef KEEP_WRITTEN_TIME
#define KEEP_WRITTEN_TIME 0
#endif

/* A checkpoint is 4 * its sequence + the window's state. Zero is the empty state. */
#define getWindow(checkpoint) ((checkpoint) % 4)

byte epoch = 1, window, sequence, ownCheckpointCount, requestedSequence;
byte olderCheckpoint, newerCheckpoint, backup, loadedCheckpoint;

/* The manifest writes in flight, of this epoch and of an earlier one. */
byte pendingCopy, lateCopy;
bool isLoaded, isBackedUp, mayHaveExpired, hasExpired;

active proctype runOwner() {
end:
  do
  :: d_step { window < WRITTEN -> window++ }
  :: d_step {
       window == WRITTEN;
       window = SEALED;
       requestedSequence = 0;
       isBackedUp = isBackedUp && KEEP_WRITTEN_TIME
     }
  :: d_step {
       sequence < CHECKPOINT_COUNT;
       sequence++;
       ownCheckpointCount++;
       olderCheckpoint = newerCheckpoint;
       newerCheckpoint = 4 * sequence + (mayHaveExpired -> WRITTEN : window)
     }
  :: d_step { ownCheckpointCount >= 2 && pendingCopy == 0 -> pendingCopy = olderCheckpoint }
  :: d_step { pendingCopy != 0 -> backup = pendingCopy; pendingCopy = 0 }
  :: d_step { lateCopy != 0 -> backup = (NO_COMPARE_AND_SWAP -> lateCopy : backup); lateCopy = 0 }
  :: d_step {
       requestedSequence == 0 && window >= (SEAL_SUFFICES -> SEALED : WRITTEN);
       requestedSequence = sequence + 1
     }
  :: d_step { requestedSequence != 0 && backup / 4 >= requestedSequence -> isBackedUp = true }
  :: d_step {
       window == WRITTEN &&
         (NO_WAIT -> getWindow(olderCheckpoint) == WRITTEN && getWindow(newerCheckpoint) == WRITTEN
                  : isBackedUp);
       mayHaveExpired = true;
       hasExpired = true
     }
  :: d_step { !mayHaveExpired -> assert(!hasExpired) }
  :: atomic {
       !isLoaded && epoch < EPOCH_COUNT;
       if
       :: loadedCheckpoint = newerCheckpoint
       :: loadedCheckpoint = olderCheckpoint
       :: loadedCheckpoint = backup
       fi;
       isLoaded = true
     }
  :: d_step {
       isLoaded;
       newerCheckpoint =
         (backup > loadedCheckpoint && !READ_BEFORE_FENCE -> backup : loadedCheckpoint);
       olderCheckpoint = newerCheckpoint;
       mayHaveExpired = getWindow(newerCheckpoint) == WRITTEN;
       window = (mayHaveExpired -> SEALED : getWindow(newerCheckpoint));
       epoch++;
       lateCopy = (pendingCopy != 0 -> pendingCopy : lateCopy);
       pendingCopy = 0;
       ownCheckpointCount = 0;
       requestedSequence = 0;
       loadedCheckpoint = 0;
       isBackedUp = false;
       isLoaded = false
     }
  od
}
