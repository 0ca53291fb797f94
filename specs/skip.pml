/*
 * The skip of lost input: R14. No receiver ever publishes a row that lacks an event of an earlier
 * one, whichever tasks restart, fall back or restore a backup before, during or after the skip.
 *
 * Kafka loses a range of one partition: a prefix, the tail, or one record that only some epochs can
 * read. A row is the set of its offsets. Fencing and delayed frames are left to barrier.pml, and
 * the evidence of a truncation to input-truncation.pml: here a source always notices it.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK LOG_SIZE=2 SKIP_BEFORE_CHECKPOINTS SKIP_AFTER_ONE_CHECKPOINT HEAD_FROM_KAFKA
 * CHECK LOG_SIZE=2 HEAD_FROM_RECOVERING_CURSORS READ_PAST_STORED_HEAD READ_PAST_FINAL_HEAD
 * CHECK LOG_SIZE=2 SKIP_OF_EARLIER_EPOCH SERVE_BELOW_SKIP
 */

#define NONE 255
#define MAX(first, second) (first > second -> first : second)

/* Kafka cannot supply [lostFrom, lostTo). */
byte lostFrom = NONE, lostTo;
bool isUnreadable, isTruncated;

/* The cluster state: the stored head, and the skip [skipFrom, skipTo). */
byte storedHead = NONE, skipFrom, skipTo;

/* The source. A halted one has an exact head, or none. */
byte position, firstHead, bufferFrom, haltHead = NONE, finalHead = NONE;
bool isHalted, hasLargeHeap, isStopping;

/* The head that an operator's plan has taken from a report. */
byte plannedHead = NONE;

/* Each receiver's cursor: now, in its two checkpoints and in its backup. Then its last row. */
byte cursor[2], newest[2], retained[2], backup[2], published[2];
bool isRecovered[2] = true, hasRestoredBackup;

#define isSkipped(offset) (skipFrom <= offset && offset < skipTo)
#define isLost(offset) (lostFrom <= offset && offset < lostTo && !(isUnreadable && hasLargeHeap))
#define offsetsBefore(offset) ((1 << offset) - 1)

/* The offsets that each receiver has passed without their events. */
byte omitted[2];

inline stepReceiver(task) {
  if
  :: d_step { /* A frame. */
#ifndef SERVE_BELOW_SKIP
       cursor[task] >= skipFrom &&
#endif
       cursor[task] < position && (cursor[task] >= bufferFrom || !isLost(cursor[task]) || skipTo > 0);
       if
       :: isSkipped(cursor[task]) || (skipTo > 0 && isLost(cursor[task])) ->
          omitted[task] = omitted[task] | (1 << cursor[task])
       :: else
       fi;
       cursor[task]++
     }
  :: d_step { /* The barrier. */
       !isRecovered[task] && cursor[task] >= skipFrom &&
           (isHalted -> cursor[task] >= haltHead : (!isTruncated && cursor[task] >= MAX(firstHead, position)));
       isRecovered[task] = true
     }
  :: d_step { /* A read. */
       isRecovered[task];
       assert((published[task] & ~(offsetsBefore(cursor[task]) & ~omitted[task])) == 0); /* P2 */
       published[task] = offsetsBefore(cursor[task]) & ~omitted[task]
     }
  :: d_step { retained[task] = newest[task]; newest[task] = cursor[task] }
  :: d_step { task == 0; backup[task] = retained[task] }
  :: d_step { cursor[task] = newest[task]; isRecovered[task] = false }
  :: d_step { newest[task] = retained[task]; cursor[task] = newest[task]; isRecovered[task] = false }
  :: d_step {
       task == 0;
       cursor[task] = backup[task]; newest[task] = cursor[task]; retained[task] = cursor[task];
       isRecovered[task] = false;
       hasRestoredBackup = true
     }
  fi
}

inline restartSource() {
  position = (retained[0] < retained[1] -> retained[0] : retained[1]);
  bufferFrom = position;
  firstHead = (storedHead != NONE -> storedHead : (isTruncated -> lostFrom : LOG_SIZE));
  finalHead = (isStopping -> finalHead : NONE); /* Only the direct successor trusts it. */
  isStopping = false;
  isHalted = false;
  haltHead = NONE;
#ifndef SKIP_OF_EARLIER_EPOCH
  plannedHead = NONE
#endif
}

init {
  byte offset;
end:
  do
  :: stepReceiver(0)
  :: stepReceiver(1)
  :: atomic {
       lostFrom == NONE;
       select(offset : 0 .. LOG_SIZE - 1);
       if
       :: lostFrom = 0; lostTo = offset + 1
       :: lostFrom = offset; lostTo = LOG_SIZE; isTruncated = true
       :: lostFrom = offset; lostTo = offset + 1; isUnreadable = true
       fi;
       offset = 0
     }
  :: d_step { /* The source reads a record. */
#ifndef READ_PAST_STORED_HEAD
       position < storedHead &&
#endif
#ifndef READ_PAST_FINAL_HEAD
       !isStopping &&
#endif
       !isHalted && position < LOG_SIZE && (!isLost(position) || skipTo > 0);
       position++
     }
  :: d_step { !isHalted && !isStopping && !isTruncated && position >= firstHead; isStopping = true; finalHead = position }
  :: d_step { isStopping; finalHead = NONE; isStopping = false } /* The stop is abandoned. */
  :: d_step { !isHalted && !isTruncated && position >= firstHead; storedHead = NONE }
  :: d_step { /* The source halts. */
       !isHalted && skipTo == 0 && (isLost(position) || isTruncated);
       isHalted = true;
       if
#ifdef HEAD_FROM_KAFKA
       :: true -> haltHead = MAX(position, firstHead)
#else
       :: position >= firstHead && !(isTruncated && firstHead == lostFrom) -> haltHead = position
       :: else -> haltHead = MAX(position, (storedHead < finalHead -> storedHead : finalHead))
#endif
       fi
     }
  :: d_step { /* Every receiver has sent a status. */
#ifndef HEAD_FROM_RECOVERING_CURSORS
       isRecovered[0] && isRecovered[1] &&
#endif
       isHalted;
       haltHead = MAX(position, MAX(cursor[0], cursor[1]))
     }
  :: d_step { isHalted && haltHead != NONE; storedHead = haltHead }
  :: d_step { /* The source reports that its head is saved. */
#if defined(SKIP_AFTER_ONE_CHECKPOINT)
       newest[0] >= haltHead && newest[1] >= haltHead &&
#elif !defined(SKIP_BEFORE_CHECKPOINTS)
       retained[0] >= haltHead && retained[1] >= haltHead &&
#endif
       isHalted && haltHead != NONE;
       plannedHead = haltHead
     }
  :: d_step { /* The repair is stored. */
       plannedHead != NONE && skipTo == 0;
       skipFrom = plannedHead;
       skipTo = MAX(plannedHead, lostTo);
       plannedHead = NONE;
       storedHead = NONE;
       isTruncated = false;
       restartSource();
       /* Only a restored backup can leave a task below the skip, where it stays stopped. */
       assert(retained[1] >= skipFrom && (retained[0] >= skipFrom || hasRestoredBackup))
     }
  :: atomic {
       if
       :: hasLargeHeap = false
       :: isUnreadable -> hasLargeHeap = true
       fi;
       d_step { restartSource() }
     }
  od
}
