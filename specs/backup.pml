/*
 * A backup's manifest references only intact objects: R15.
 *
 * Sets of objects are bit masks. Each checkpoint adds one object, and may drop all earlier ones.
 * A superseded epoch confirms no checkpoint, but continues its refreshes. Any copy may be corrupt.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EPOCH_COUNT=2,CHECKPOINT_COUNT=4 NO_FENCE_BEFORE_COPY OVERWRITE_LATER_EPOCH LIST_AFTER_WRITE DELETE_BEFORE_WRITE NO_VERIFICATION TRUST_LISTED_OBJECTS
 * CHECK EPOCH_COUNT=3,CHECKPOINT_COUNT=3
 */

#ifndef NO_FENCE_BEFORE_COPY
#define NO_FENCE_BEFORE_COPY 0
#endif
#ifndef OVERWRITE_LATER_EPOCH
#define OVERWRITE_LATER_EPOCH 0
#endif
#ifndef LIST_AFTER_WRITE
#define LIST_AFTER_WRITE 0
#endif
#ifndef DELETE_BEFORE_WRITE
#define DELETE_BEFORE_WRITE 0
#endif
#ifndef NO_VERIFICATION
#define NO_VERIFICATION 0
#endif
#ifndef TRUST_LISTED_OBJECTS
#define TRUST_LISTED_OBJECTS 0
#endif

byte currentEpoch, checkpointCount, checkpointObjects;
byte writerEpoch, manifestObjects, storedObjects, intactObjects;

#define mayWriteManifest (writerEpoch <= _pid || OVERWRITE_LATER_EPOCH)
#define objectBit (1 << index)

inline checkManifest() {
  assert((manifestObjects & ~intactObjects) == 0)
}

inline deleteUnreferencedObjects() {
  d_step {
    storedObjects = storedObjects & ~(listed & ~source);
    intactObjects = intactObjects & storedObjects;
    checkManifest()
  }
}

active [EPOCH_COUNT] proctype runEpoch() {
  byte source, listed, verified, index;
end:
  do
  :: d_step { currentEpoch == _pid - 1 -> currentEpoch++ }
  :: d_step {
       currentEpoch == _pid && checkpointCount < CHECKPOINT_COUNT;
       checkpointObjects = checkpointObjects | (1 << checkpointCount);
       checkpointCount++;
       source = checkpointObjects
     }
  :: d_step { currentEpoch == _pid -> checkpointObjects = 0 }
  :: d_step {
       source != 0 && mayWriteManifest;
       writerEpoch = (NO_FENCE_BEFORE_COPY -> writerEpoch : _pid);
       verified = (TRUST_LISTED_OBJECTS -> 255 : manifestObjects);
       index = 0
     };
     listed = storedObjects;
     do
     :: index == CHECKPOINT_COUNT -> break
     :: atomic {
          index < CHECKPOINT_COUNT;
          if
          :: source & objectBit & ~(listed & (verified | intactObjects)) ->
             if
             :: intactObjects = intactObjects | objectBit
             :: !(intactObjects & objectBit)
             fi;
             storedObjects = storedObjects | objectBit;
             if
             :: !(intactObjects & objectBit) && !NO_VERIFICATION -> goto finish
             :: else
             fi
          :: else
          fi;
          index++
        }
     od;
     if
     :: DELETE_BEFORE_WRITE -> deleteUnreferencedObjects()
     :: else
     fi;
     if
     :: d_step { mayWriteManifest -> writerEpoch = _pid; manifestObjects = source; checkManifest() };
        listed = (LIST_AFTER_WRITE -> storedObjects : listed);
        deleteUnreferencedObjects()
     :: !mayWriteManifest
     fi;
finish:
     atomic { listed = 0; verified = 0; index = 0 }
  od
}
