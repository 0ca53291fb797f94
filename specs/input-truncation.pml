/*
 * The wait for partial tasks after a change of an input partition's leader: R7. An owner publishes
 * nothing while its own checkpoint, or its partial task's checkpoint or cursor, covers a record that Kafka has lost.
 * And it waits for no partial task after a leader change that its source has checked and stored.
 *
 * The partition gets a new leader ELECTION_COUNT times while the source and the owner are down, and
 * that leader may lack any tail of the log. Each task restarts from its last checkpoint any number
 * of times. Fencing and heads are left to barrier.pml.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK ELECTION_COUNT=2 NO_WAIT_FOR_PARTIAL_TASK LEADER_OF_LAST_RECORD LEADER_NOT_STORED
 * CHECK ELECTION_COUNT=2 ANY_OWNER_SURVIVES HEAD_BEFORE_CURSOR_CHECK
 */

#define LOG_SIZE 3
#define OWNER 0
#define PARTIAL 1
#define SOURCE 2

byte endOffset, leaderEpoch, logEpoch[LOG_SIZE];

/* Each task's position and the leader epoch of the record before it, now and in its checkpoint. */
byte cursor[3], cursorEpoch[3], savedCursor[3], savedEpoch[3];
bool isRunning[3] = true;

/* The source's TruncationEvidence. */
byte checkedEpoch, savedCheckedEpoch;
bool isExcluded = true, isKnownRecovered[2], isPartialTaskChecked;

/* The receivers' barriers. */
bool isRecovered[2] = true, mayBeTruncated;

/* Whether the source has checkpointed without a possible truncation since the last election. */
bool isElectionSettled = true;

#define epochBefore(offset) (offset == 0 -> 0 : logEpoch[offset - 1])
#define isContained(offset, epoch) (offset <= endOffset && epochBefore(offset) == epoch)

inline stepTask(task) {
  if
  :: d_step {
       isRunning[task];
       savedCursor[task] = cursor[task];
       savedEpoch[task] = cursorEpoch[task];
       if
       :: task == SOURCE ->
#if defined(LEADER_OF_LAST_RECORD)
          savedCheckedEpoch = (isExcluded -> checkedEpoch : cursorEpoch[SOURCE]);
#elif !defined(LEADER_NOT_STORED)
          savedCheckedEpoch = checkedEpoch;
#endif
          isElectionSettled = isExcluded
       :: else
       fi
     }
  :: d_step { /* A crash, or the failure of a source that has found a truncation. */
       isRunning[task];
       isRunning[task] = false;
       cursor[task] = savedCursor[task];
       cursorEpoch[task] = savedEpoch[task]
     }
  fi
}

inline stepReceiver(task) {
  if
  :: d_step {
       !isRunning[task];
       isRunning[task] = true;
       isRecovered[task] = false
     }
  :: d_step { /* A frame, which the source sends only once it has checked the receiver's cursor. */
       isRunning[task] && isRunning[SOURCE] && cursor[SOURCE] == endOffset &&
#ifndef NO_WAIT_FOR_PARTIAL_TASK
           (task != OWNER || isRecovered[OWNER] || isExcluded || isPartialTaskChecked) &&
#endif
#ifdef HEAD_BEFORE_CURSOR_CHECK
           (cursor[task] > endOffset || isContained(cursor[task], cursorEpoch[task]));
#else
           isContained(cursor[task], cursorEpoch[task]);
#endif
       cursor[task] = endOffset;
       cursorEpoch[task] = epochBefore(endOffset);
       if
       :: task == OWNER && (isExcluded || !isRecovered[OWNER]) -> mayBeTruncated = !isExcluded
       :: else
       fi;
       isRecovered[task] = true
     }
  :: d_step { /* A status. */
       isRunning[task] && isRunning[SOURCE] && isRecovered[task] &&
           isContained(cursor[task], cursorEpoch[task]);
       isKnownRecovered[task] = true;
       isExcluded = isExcluded || (isKnownRecovered[OWNER] && isKnownRecovered[PARTIAL]) ||
           (task == OWNER && !mayBeTruncated);
       checkedEpoch = (isExcluded -> leaderEpoch : checkedEpoch)
     }
  fi
}

init {
  byte keptCount;
end:
  do
  :: stepTask(OWNER)
  :: stepTask(PARTIAL)
  :: stepTask(SOURCE)
  :: stepReceiver(OWNER)
  :: stepReceiver(PARTIAL)
  :: d_step { endOffset < LOG_SIZE; logEpoch[endOffset] = leaderEpoch; endOffset++ }
  :: d_step { isRunning[SOURCE]; cursor[SOURCE] = endOffset; cursorEpoch[SOURCE] = epochBefore(endOffset) }
  :: d_step {
       !isRunning[SOURCE] && isContained(cursor[SOURCE], cursorEpoch[SOURCE]);
       isRunning[SOURCE] = true;
       checkedEpoch = savedCheckedEpoch;
       isExcluded = leaderEpoch <= checkedEpoch;
       isKnownRecovered[OWNER] = false;
       isKnownRecovered[PARTIAL] = false;
       isPartialTaskChecked = false;
       assert(isExcluded || !isElectionSettled) /* P3: an old leader change withholds no key. */
     }
  :: d_step { /* The source hears the partial task, and finds its cursor in the log. */
       isRunning[SOURCE] && isRunning[PARTIAL] && isContained(cursor[PARTIAL], cursorEpoch[PARTIAL]);
       isPartialTaskChecked = true
     }
#ifdef ANY_OWNER_SURVIVES
  :: d_step { /* The status of another owner, with other partial tasks, that has recovered since. */
       isRunning[SOURCE];
       isExcluded = true
     }
#endif
  :: atomic { /* An election. */
       leaderEpoch < ELECTION_COUNT && !isRunning[SOURCE] && !isRunning[OWNER];
       select(keptCount : 0 .. endOffset);
       d_step { leaderEpoch++; endOffset = keptCount; keptCount = 0; isElectionSettled = false }
     }
  :: d_step { /* A read. */
       isRunning[OWNER] && isRecovered[OWNER];
       assert(isContained(savedCursor[OWNER], savedEpoch[OWNER])); /* P2 */
       assert(isContained(savedCursor[PARTIAL], savedEpoch[PARTIAL]));
       assert(isContained(cursor[PARTIAL], cursorEpoch[PARTIAL]))
     }
  od
}
