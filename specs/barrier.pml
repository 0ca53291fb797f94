/*
 * Epochs, the barrier, emit limits, replay tasks and the hot-key merge: R1, R2, R5, R6, R7 and R9.
 *
 * One key has EVENT_COUNT events in one partition. The odd offsets are hot and go through the
 * partial task. Each of the three tasks may be replaced, up to twice. A replaced
 * epoch keeps running, and keeps its lease for any length of time. leases.pml shows that "the
 * lease has ended" can be known.
 *
 * A value has two bits for each event, so a lost and a doubled event cannot cancel out.
 *
 * The network is over-approximated: a receiver may apply any offset that any epoch has ever sent.
 * So is the store: a task may restore any state that one of its epochs could have reached.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1 EPOCH_DEPENDENT_ROUTING NO_CURSOR_CHECK NO_READ_LEASE NO_HEAD_LEASE
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1 NO_FRAME_LEASE HEAD_BEFORE_FENCE HEAD_WITHOUT_END_OFFSET
 * CHECK SOURCE_FAILURES=1,PARTIAL_FAILURES=1,OWNER_FAILURES=1 NO_PARTIAL_BARRIER ADDITIVE_MERGE
 * CHECK OWNER_FAILURES=2 DIRECT_PREDECESSOR_ONLY NO_OWNER_BARRIER NO_SNAPSHOT_WAIT
 * CHECK PARTIAL_FAILURES=1,OWNER_FAILURES=1,EVENT_COUNT=4 NO_ROW_LEASE
 * CHECK SOURCE_FAILURES=2,OWNER_FAILURES=1,EVENT_COUNT=1,EMIT_LIMITS ANY_EMIT_LIMIT LIMIT_BINDS_LATE LIMIT_BELOW_HEAD
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1,EVENT_COUNT=1,EMIT_LIMITS,DELETIONS LIMIT_RISES_BEFORE_RELEASE RELEASED_LIMIT_IS_TRUSTED RELEASE_WITHOUT_DELETION
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1,EVENT_COUNT=1,EMIT_LIMITS,REPLAYS HEAD_IGNORES_REPLAY REPLAY_OUTLIVES_START REPLAY_PASSES_SOURCE_HEAD
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1,EVENT_COUNT=2,REPLAYS REPLAY_BEFORE_FENCE REPLAY_BESIDE_LIVE_SOURCE
 * CHECK SOURCE_FAILURES=2,OWNER_FAILURES=1,EVENT_COUNT=1,REPLAYS REPLAY_OUTLIVES_EPOCH
 * CHECK SOURCE_FAILURES=1,OWNER_FAILURES=1,EVENT_COUNT=2,REPLAYS,SCHEMAS STORED_SCHEMA_LOWERS_HEAD REPLAY_LOWERS_BESIDE_SOURCE
 */

#ifndef EVENT_COUNT
#define EVENT_COUNT 3
#endif
#ifndef SOURCE_FAILURES
#define SOURCE_FAILURES 0
#endif
#ifndef PARTIAL_FAILURES
#define PARTIAL_FAILURES 0
#endif
#ifndef OWNER_FAILURES
#define OWNER_FAILURES 0
#endif
#define EPOCH_COUNT 3
#define NONE 7

#define SOURCE 0
#define PARTIAL 1
#define OWNER 2

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define getVersion(v) (((v) & 3) + (((v) >> 2) & 3) + (((v) >> 4) & 3) + (((v) >> 6) & 3))
#define ALL_EVENTS (85 >> (2 * (4 - EVENT_COUNT)))

/* The highest epoch of each task, and a bit for each epoch whose lease has ended. */
byte currentEpoch[3];
byte fencedEpochs[3];
#define exists(task, epoch) (currentEpoch[task] >= epoch)
#define hasLease(task, epoch) (exists(task, epoch) && !(fencedEpochs[task] & (1 << epoch)))
#ifdef DIRECT_PREDECESSOR_ONLY
#define mayStart(task, epoch) (epoch == 0 || fencedEpochs[task] & (1 << (epoch - 1)))
#else
#define mayStart(task, epoch) ((~fencedEpochs[task] & ((1 << epoch) - 1)) == 0)
#endif

/* Kafka's end offset, and how far each epoch of the source has sent. */
byte endOffset;
byte sentOffset[EPOCH_COUNT];
byte initialHead[EPOCH_COUNT] = NONE;

/* The head of each epoch's replay task, or NONE while it has none, and how far those have sent. */
byte replayHead[EPOCH_COUNT] = NONE;
byte replayedOffset[EPOCH_COUNT];

/* The records from this offset on lack a stored Avro schema, so no task can send them. */
#ifdef SCHEMAS
byte schemaEnd;
#else
#define schemaEnd EVENT_COUNT
#endif
#ifdef STORED_SCHEMA_LOWERS_HEAD
#define isUnread(offset) true
#else
#define isUnread(offset) (offset == schemaEnd)
#endif

/* The source's newest manifest. */
byte storedLimit = NONE;
byte storedLimitEpoch;
byte previousLimit = NONE; /* The lowest of that epoch's earlier checkpoints. */

/* The cluster state has released the limits below this offset. Only DELETIONS needs that rule. */
byte releasedEnd;
#ifdef RELEASED_LIMIT_IS_TRUSTED
#define isTrusted(epoch) (storedLimitEpoch == epoch - 1)
#else
#define isTrusted(epoch) (storedLimitEpoch == epoch - 1 && storedLimit >= releasedEnd)
#endif

/* The highest row that a partial task has sent, which an owner's checkpoint may hold. */
byte sentRow;

/* The rows that each epoch of the partial task can send. */
byte partialValue[EPOCH_COUNT];
bool isPartialPublishing[EPOCH_COUNT];

/* The last row that any reader has seen. */
byte publishedRow;

#define getHead(epoch) max(initialHead[epoch], sentOffset[epoch])
#define hasHead(epoch) (initialHead[epoch] != NONE || replayHead[epoch] != NONE)
#ifdef NO_HEAD_LEASE
#define mayAnswerHead(epoch) hasHead(epoch)
#else
#define mayAnswerHead(epoch) (hasHead(epoch) && hasLease(SOURCE, epoch))
#endif

#ifdef EPOCH_DEPENDENT_ROUTING
#define getReceiver(offset, epoch) ((offset + epoch) % 2 -> PARTIAL : OWNER)
#else
#define getReceiver(offset, epoch) (offset % 2 -> PARTIAL : OWNER)
#endif

proctype Source(byte epoch) {
  byte confirmedLimit = NONE, issuedLimit = NONE;
  byte bindingLimits; /* A bit for each confirmed limit. */
  bool isPutPending, isUnconfirmed;

end:
  d_step {
    exists(SOURCE, epoch) && mayStart(SOURCE, epoch);
#if defined(HEAD_WITHOUT_END_OFFSET)
    initialHead[epoch] = 0
#elif defined(ANY_EMIT_LIMIT)
    initialHead[epoch] = (epoch == 0 -> 0 : min(endOffset, storedLimit))
#else
    initialHead[epoch] =
        (epoch == 0 -> 0 : min(endOffset, (isTrusted(epoch) -> storedLimit : NONE)))
#endif
#ifndef HEAD_IGNORES_REPLAY
    initialHead[epoch] = max(initialHead[epoch], replayedOffset[epoch]);
#endif
#ifndef REPLAY_OUTLIVES_START
    replayHead[epoch] = NONE
#endif
  }
endLoop:
  do
  :: d_step {
#ifndef NO_FRAME_LEASE
       hasLease(SOURCE, epoch) &&
#endif
#ifndef LIMIT_BINDS_LATE
       sentOffset[epoch] < issuedLimit &&
#endif
#ifndef LIMIT_RISES_BEFORE_RELEASE
       (sentOffset[epoch] < releasedEnd || !(bindingLimits & (1 << sentOffset[epoch]))) &&
#endif
       sentOffset[epoch] < schemaEnd && sentOffset[epoch] < min(endOffset, confirmedLimit);
       sentOffset[epoch]++;
#ifndef REPLAY_BESIDE_LIVE_SOURCE
       replayHead[epoch] = (sentOffset[epoch] >= initialHead[epoch] -> NONE : replayHead[epoch])
#endif
     }
#ifdef SCHEMAS
  :: d_step { /* Lowers the head to a record that waits for its schema. */
       sentOffset[epoch] < initialHead[epoch] && isUnread(sentOffset[epoch]);
       initialHead[epoch] = sentOffset[epoch];
       replayHead[epoch] = NONE
     }
#endif
#ifdef EMIT_LIMITS
  :: d_step { /* Issues the PUT that sets a limit, or the one that lifts it. */
       hasLease(SOURCE, epoch) && !isUnconfirmed;
#ifdef LIMIT_BELOW_HEAD
       issuedLimit = (issuedLimit == NONE -> sentOffset[epoch] : NONE);
#else
       issuedLimit = (issuedLimit == NONE -> getHead(epoch) : NONE);
#endif
       isUnconfirmed = true;
       isPutPending = true
     }
  :: d_step { /* The PUT lands, perhaps long after the lease has ended. */
       isPutPending;
       isPutPending = false;
#ifdef DELETIONS
       if
       :: storedLimitEpoch == epoch -> previousLimit = min(previousLimit, storedLimit)
       :: storedLimitEpoch < epoch -> previousLimit = NONE
       :: else
       fi;
#endif
       if
       :: storedLimitEpoch <= epoch -> storedLimit = issuedLimit; storedLimitEpoch = epoch
       :: else
       fi
     }
  :: d_step {
       hasLease(SOURCE, epoch) && !isPutPending && isUnconfirmed;
       isUnconfirmed = false;
#ifdef DELETIONS
       bindingLimits = bindingLimits | (1 << issuedLimit);
#endif
       confirmedLimit = issuedLimit
     }
#endif
#ifdef DELETIONS
  :: d_step { /* A coordinator releases a limit. */
       releasedEnd < min(confirmedLimit, EVENT_COUNT);
       releasedEnd++
     }
  :: d_step { /* The source deletes its earlier checkpoints. Its later backup is not modelled. */
       !isUnconfirmed && storedLimitEpoch == epoch;
#ifndef RELEASE_WITHOUT_DELETION
       previousLimit = NONE;
#endif
       bindingLimits = bindingLimits & (1 << confirmedLimit)
     }
  :: d_step { /* The newest checkpoints of an ended epoch are deleted, or a backup replaces them. */
       !hasLease(SOURCE, epoch) && !isPutPending && storedLimitEpoch == epoch;
       storedLimit = previousLimit
     }
#endif
  od
}

#ifdef REPLAY_OUTLIVES_EPOCH
#define mayReplay(epoch) exists(SOURCE, epoch)
#else
#define mayReplay(epoch) hasLease(SOURCE, epoch)
#endif

/* A source that is held, has failed or is stuck is one that takes no further step. */
proctype Replay(byte epoch) {
end:
  do
  :: d_step {
#ifndef REPLAY_BEFORE_FENCE
       mayStart(SOURCE, epoch) &&
#endif
       mayReplay(epoch) && replayHead[epoch] == NONE;
#ifdef REPLAY_PASSES_SOURCE_HEAD
       replayHead[epoch] = endOffset
#else
       replayHead[epoch] =
           (initialHead[epoch] != NONE -> getHead(epoch) : (epoch == 0 -> 0 : endOffset))
#endif
     }
  :: d_step {
       mayReplay(epoch) && replayHead[epoch] != NONE &&
           replayedOffset[epoch] < min(replayHead[epoch], schemaEnd);
       replayedOffset[epoch]++
     }
#ifdef SCHEMAS
  :: d_step { /* The model omits this step for a source that has started and ended. */
#ifndef REPLAY_LOWERS_BESIDE_SOURCE
       initialHead[epoch] == NONE &&
#endif
       mayReplay(epoch) && replayHead[epoch] != NONE && isUnread(replayedOffset[epoch]);
       replayHead[epoch] = min(replayHead[epoch], replayedOffset[epoch])
     }
#endif
  od
}

inline applyOffset(sourceEpoch) {
  d_step {
    cursor < max(sentOffset[sourceEpoch], replayedOffset[sourceEpoch]);
    value = value + (getReceiver(cursor, sourceEpoch) == task -> 1 << (2 * cursor) : 0);
    cursor++;
    exportRow()
  }
}

inline takeHead(sourceEpoch) {
  d_step {
#ifndef HEAD_BEFORE_FENCE
    mayStart(task, epoch) &&
#endif
    head == NONE && mayAnswerHead(sourceEpoch);
    head = min(getHead(sourceEpoch), replayHead[sourceEpoch]); /* Either may answer. */
    exportRow()
  }
}

inline exportRow() {
  head = (head != NONE && cursor >= head -> 0 : head); /* All passed barriers are one state. */
  if
  :: task == PARTIAL ->
     partialValue[epoch] = value;
#ifdef NO_PARTIAL_BARRIER
     isPartialPublishing[epoch] = true
#else
     isPartialPublishing[epoch] = head != NONE && cursor >= head
#endif
  :: else
  fi
}

/* The row is read and the lease checked now. It arrives later, or never. */
inline requestRow(partialEpoch) {
  d_step {
#ifndef NO_ROW_LEASE
    hasLease(PARTIAL, partialEpoch) &&
#endif
    task == OWNER && mayStart(OWNER, epoch) && mayStart(PARTIAL, partialEpoch) &&
        isPartialPublishing[partialEpoch];
    rowInFlight = partialValue[partialEpoch];
    hasRowInFlight = true;
    sentRow = max(sentRow, rowInFlight)
  }
}

/* A partial task or an owner. It loads and replays before its predecessors are fenced. */
proctype Receiver(byte task; byte epoch) {
  byte cursor, value, slot, head = NONE, rowInFlight;
  bool hasSnapshot, hasRowInFlight;

end:
  atomic {
    exists(task, epoch);
    do
    :: applyOffset(0)
    :: break
    od;
    if
    :: task == OWNER -> slot = sentRow
    :: skip
    fi
  }
endLoop:
  do
  :: applyOffset(0)
  :: applyOffset(1)
  :: applyOffset(2)
#ifdef NO_CURSOR_CHECK
  :: d_step { cursor == 1 && value == 1; value++ }
#endif
  :: takeHead(0)
  :: takeHead(1)
  :: takeHead(2)
  :: requestRow(0)
  :: requestRow(1)
  :: requestRow(2)
  :: d_step {
       hasRowInFlight;
#if defined(ADDITIVE_MERGE)
       slot = (slot < 64 -> slot + rowInFlight : slot);
#else
       slot = (getVersion(rowInFlight) > getVersion(slot) -> rowInFlight : slot);
#endif
       hasSnapshot = true
       /* The row stays in flight, so it may be delivered again. */
     }
  :: d_step { /* A read. */
#ifndef NO_READ_LEASE
       hasLease(OWNER, epoch) &&
#endif
#ifndef NO_OWNER_BARRIER
       head != NONE && cursor >= head &&
#endif
#ifndef NO_SNAPSHOT_WAIT
       hasSnapshot &&
#endif
       task == OWNER && mayStart(OWNER, epoch);
       assert(((value + slot) & ~ALL_EVENTS) == 0); /* P1, P5: no event is counted twice. */
       assert((publishedRow & ~(value + slot)) == 0); /* P2: each row covers the one before. */
       publishedRow = value + slot;
       /* P1: once all input has reached the owner, no event is missing. */
       assert(cursor < EVENT_COUNT || getVersion(slot) < EVENT_COUNT / 2 || publishedRow == ALL_EVENTS)
     }
  od unless {
    /* Without its lease a receiver has no effect. Forgetting it keeps the state space small. */
    d_step {
#if defined(NO_READ_LEASE) || defined(NO_ROW_LEASE)
      false &&
#endif
      !hasLease(task, epoch);
      cursor = 0; value = 0; slot = 0; head = 0; rowInFlight = 0;
      hasSnapshot = false; hasRowInFlight = false;
      exportRow()
    }
  }
}

inline endLease(task, epoch) {
  d_step {
    epoch < currentEpoch[task] && hasLease(task, epoch);
    fencedEpochs[task] = fencedEpochs[task] | (1 << epoch)
  }
}

init {
  atomic {
    run Source(0); run Source(1); run Source(2);
#ifdef REPLAYS
    run Replay(0); run Replay(1); run Replay(2);
#endif
    run Receiver(PARTIAL, 0); run Receiver(PARTIAL, 1); run Receiver(PARTIAL, 2);
    run Receiver(OWNER, 0); run Receiver(OWNER, 1); run Receiver(OWNER, 2)
  }
end:
  do
  :: d_step { endOffset < EVENT_COUNT; endOffset++ }
#ifdef SCHEMAS
  :: d_step { schemaEnd < endOffset; schemaEnd++ }
#endif
  :: d_step { currentEpoch[SOURCE] < SOURCE_FAILURES; currentEpoch[SOURCE]++ }
  :: d_step { currentEpoch[PARTIAL] < PARTIAL_FAILURES; currentEpoch[PARTIAL]++ }
  :: d_step { currentEpoch[OWNER] < OWNER_FAILURES; currentEpoch[OWNER]++ }
  :: endLease(SOURCE, 0)
  :: endLease(SOURCE, 1)
  :: endLease(PARTIAL, 0)
  :: endLease(PARTIAL, 1)
  :: endLease(OWNER, 0)
  :: endLease(OWNER, 1)
  od
}
