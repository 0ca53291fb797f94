/*
 * The barrier after a claim's acquisition: R10. A cluster on a copy of the store writes no row that
 * lacks an event which the topic's previous holder has written, and the barrier ends.
 *
 * One key has EVENT_COUNT events in one partition. Each goes to the owner, or to the partial task
 * with a marker for the owner. The edge between those two is open only while the owner has markers.
 * The owner restarts from its checkpoint any number of times. The sink is left to sink.pml.
 *
 * The previous holder is another cluster, or this one before its coordinators were replaced. The
 * assumption: another cluster has stopped writing when the input's offsets are listed, since it has
 * answered no challenge. WRITE_AFTER_ACQUISITION removes the assumption.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EVENT_COUNT=4 NO_WAIT_FOR_DELTAS NO_WAIT_FOR_PARTIAL_TASK WAIT_FOR_CLOSED_EDGE
 * CHECK EVENT_COUNT=4 SINK_STARTS_WITHOUT_CLAIM WRITE_AFTER_ACQUISITION
 */

/* A set of events has one bit for each offset. */
#define eventsBefore(offset) ((1 << (offset)) - 1)

byte endOffset, splitEvents, foreignEvents;
bool isCopy, isHeld, isSinkRunning;
byte requiredOffset;

/* The owner's slot has the partial task's events before slotCursor. */
byte ownerCursor, slotCursor, savedOwnerCursor, savedSlotCursor, partialCursor;
bool areDeltasPending, isPartialTaskPending;

#define markedEvents (splitEvents & eventsBefore(ownerCursor) & ~eventsBefore(slotCursor))
#define rowEvents \
  ((eventsBefore(ownerCursor) & ~splitEvents) | (eventsBefore(slotCursor) & splitEvents))

inline startBarrier() {
#ifndef NO_WAIT_FOR_DELTAS
  areDeltasPending = requiredOffset > 0;
#endif
#ifndef NO_WAIT_FOR_PARTIAL_TASK
  isPartialTaskPending = requiredOffset > 0;
#endif
}

init {
  if
  :: isCopy = true
  :: isSinkRunning = true
  fi;
end:
  do
  :: d_step { endOffset < EVENT_COUNT; endOffset++ }
  :: d_step { endOffset < EVENT_COUNT; splitEvents = splitEvents | (1 << endOffset); endOffset++ }
  :: d_step { /* The other cluster writes a row. */
#ifndef WRITE_AFTER_ACQUISITION
       !isHeld &&
#endif
       isCopy;
       foreignEvents = eventsBefore(endOffset)
     }
  :: d_step { /* The acquisition. A sink that still runs shows that the holder was this cluster. */
       !isHeld;
       isHeld = true;
       requiredOffset = (isSinkRunning -> 0 : endOffset);
       startBarrier()
     }
  :: isSinkRunning = false
#ifdef SINK_STARTS_WITHOUT_CLAIM
  :: isSinkRunning = true
#else
  :: d_step { isHeld; isSinkRunning = true }
#endif
  :: d_step { ownerCursor < endOffset; ownerCursor++ }
  :: d_step { partialCursor < endOffset; partialCursor++ }
  :: d_step { /* A frame of the partial task arrives. */
       markedEvents != 0;
       slotCursor = partialCursor;
       isPartialTaskPending = isPartialTaskPending && partialCursor < requiredOffset
     }
  :: d_step { savedOwnerCursor = ownerCursor; savedSlotCursor = slotCursor }
  :: d_step { ownerCursor = savedOwnerCursor; slotCursor = savedSlotCursor; startBarrier() }
  :: d_step { /* The owner checks the barrier, which must end once nothing more can arrive. */
       areDeltasPending = areDeltasPending && ownerCursor < requiredOffset;
#ifndef WAIT_FOR_CLOSED_EDGE
       isPartialTaskPending = isPartialTaskPending && (areDeltasPending || markedEvents != 0);
#endif
       assert(ownerCursor < endOffset || markedEvents != 0 ||
           !(areDeltasPending || isPartialTaskPending))
     }
  :: d_step { /* P2: the sink writes the owner's row. */
       isHeld && isSinkRunning && !areDeltasPending && !isPartialTaskPending;
       assert((foreignEvents & ~rowEvents) == 0)
     }
  od
}
