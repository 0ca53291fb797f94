/*
 * Markers of split keys: R7 to R10. A restarted owner publishes a key without its partial tasks'
 * snapshots unless the key has an outstanding marker. No row covers less than an earlier one, no row
 * reaches the result topic twice, and an owner without markers lacks no event before its cursor.
 *
 * One partition has EVENT_COUNT events in blocks of two. Event i has the key (EVENT_KEYS >> i) & 1,
 * and goes to the partial task (i / 2) % 2 if bit i of SPLIT_EVENTS is set. The owner restarts
 * without limit, from a checkpoint of any age or from none. With EARLIER_FORMAT=1 it may also
 * restore a checkpoint without its markers. A partial task's published rows never fall
 * (snapshots.pml), so its restarts are left out. It may stop for any time, which also stands for a
 * closed edge. HAS_SINK selects whether keys are published to the result topic or to readers.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EVENT_COUNT=5,EVENT_KEYS=8,SPLIT_EVENTS=31,HAS_SINK=0,EARLIER_FORMAT=0 MARKERS_ARE_NOT_SAVED MARKER_ENDS_INSIDE_ITS_BLOCK
 * CHECK EVENT_COUNT=4,EVENT_KEYS=8,SPLIT_EVENTS=7,HAS_SINK=0,EARLIER_FORMAT=0 ALL_KEYS_WAIT HEAD_OMITS_SPLIT_EVENTS CURSORS_PASS_UNSENT_ROWS
 * CHECK EVENT_COUNT=4,EVENT_KEYS=8,SPLIT_EVENTS=7,HAS_SINK=0,EARLIER_FORMAT=1 EARLIER_FORMAT_IS_TRUSTED EARLIER_FORMAT_ENDS_AT_THE_CURSOR
 * CHECK EVENT_COUNT=4,EVENT_KEYS=10,SPLIT_EVENTS=7,HAS_SINK=1,EARLIER_FORMAT=0 ANY_SNAPSHOT_RELEASES SINK_SNAPSHOT_ENDS_EARLY
 */

#define bit(element) (1 << (element))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Sets of events are bit masks. */
#define eventsBefore(offset) (bit(offset) - 1)
#define eventsOfKey(key) ((key) -> EVENT_KEYS : 63 - EVENT_KEYS)
#define blocksOfPartial(partial) ((partial) -> 12 : 51)
#define rowsOfPartial(partial) (SPLIT_EVENTS & blocksOfPartial(partial) & eventsBefore(partialCursors[partial]))
#define ownerEvents ((eventsBefore(owner.cursor) & ~SPLIT_EVENTS) | owner.slotEvents)
#define getRow(key) (ownerEvents & eventsOfKey(key))

/* A set of markers has the bit 2 * block + key, so blocksOfPartial selects markers too. */
#define markersOfKey(key) (21 << (key))
#define markersOfCompleteBlocks(offset) eventsBefore((offset) / 2 * 2)
#define markersOfStartedBlocks(offset) eventsBefore(((offset) + 1) / 2 * 2)

#define isDrained(partial) ((rowsOfPartial(partial) & ~owner.slotEvents) == 0)
#define isPublished(key) (hasPassedHead && (withheldMarkers & markersOfKey(key)) == 0)

typedef Owner { byte cursor, slotEvents, markers, unconfirmedKeys }
Owner owner, checkpoint;

/* The owner's memory. Sets of keys and of partial tasks are bit masks. */
byte head, edgesWithSnapshot, withheldMarkers;
bool hasPassedHead, isSinkSnapshotOpen;

byte partialCursors[2], sentOffset, publishedEvents, topicEvents;

hidden byte eventKey;

inline copyOwner(target, source, factor) {
  target.cursor = factor * source.cursor;
  target.slotEvents = factor * source.slotEvents;
  target.markers = factor * source.markers;
  target.unconfirmedKeys = factor * source.unconfirmedKeys
}

inline queueRow(changedKey) {
  owner.unconfirmedKeys = owner.unconfirmedKeys | (HAS_SINK << changedKey)
}

inline restartOwner(hasCheckpoint) {
  copyOwner(owner, checkpoint, hasCheckpoint);
#ifdef MARKERS_ARE_NOT_SAVED
  owner.markers = 0;
#endif
  head = sentOffset;
  edgesWithSnapshot = 0;
  withheldMarkers = 0;
  hasPassedHead = false;
  isSinkSnapshotOpen = HAS_SINK
}

active [2] proctype runPartialEdge() {
end:
  do
  :: d_step { /* The partial task applies a frame. */
       partialCursors[_pid] < EVENT_COUNT;
       partialCursors[_pid]++;
#ifndef HEAD_OMITS_SPLIT_EVENTS
       sentOffset = max(sentOffset, partialCursors[_pid])
#endif
     }
  :: atomic { /* The owner replaces one slot. */
       !isDrained(_pid);
       if
       :: rowsOfPartial(_pid) & eventsOfKey(0) & ~owner.slotEvents ->
          owner.slotEvents = owner.slotEvents | (rowsOfPartial(_pid) & eventsOfKey(0));
          queueRow(0)
       :: rowsOfPartial(_pid) & eventsOfKey(1) & ~owner.slotEvents ->
          owner.slotEvents = owner.slotEvents | (rowsOfPartial(_pid) & eventsOfKey(1));
          queueRow(1)
       fi
     }
  :: d_step { /* SnapshotBarrier.recordSnapshot. */
       isDrained(_pid);
       edgesWithSnapshot = edgesWithSnapshot | bit(_pid);
       withheldMarkers = withheldMarkers & ~blocksOfPartial(_pid);
#ifdef ANY_SNAPSHOT_RELEASES
       withheldMarkers = 0
#endif
     }
  :: d_step { /* OutstandingMarkers.removeCoveredMarkers. */
#ifndef CURSORS_PASS_UNSENT_ROWS
       isDrained(_pid) &&
#endif
       (edgesWithSnapshot & bit(_pid));
#ifdef MARKER_ENDS_INSIDE_ITS_BLOCK
       owner.markers = owner.markers & ~(blocksOfPartial(_pid) & markersOfStartedBlocks(partialCursors[_pid]))
#else
       owner.markers = owner.markers & ~(blocksOfPartial(_pid) & markersOfCompleteBlocks(partialCursors[_pid]))
#endif
     }
  od
}

active [2] proctype publishKey() {
  byte key = _pid - 2;
end:
  do
  :: d_step { /* A read. */
       !HAS_SINK && isPublished(key);
       assert((publishedEvents & eventsOfKey(key) & ~getRow(key)) == 0); /* P2 */
       publishedEvents = publishedEvents | getRow(key)
     }
  :: d_step { /* The sink compares only the rows of a snapshot with its topic. */
       isPublished(key) && (owner.unconfirmedKeys & bit(key));
       assert((topicEvents & eventsOfKey(key) & ~getRow(key)) == 0); /* P2 */
       assert(isSinkSnapshotOpen || (getRow(key) & ~topicEvents) != 0); /* P2 */
       topicEvents = topicEvents | getRow(key);
       owner.unconfirmedKeys = owner.unconfirmedKeys & ~bit(key)
     }
  :: assert(EARLIER_FORMAT || (eventsOfKey(key) & SPLIT_EVENTS) || !hasPassedHead || isPublished(key)) /* P3 */
  od
}

init {
end:
  do
  :: d_step { /* The owner applies a delta or a marker. */
       owner.cursor < EVENT_COUNT;
       eventKey = (EVENT_KEYS >> owner.cursor) & 1;
       if
       :: (SPLIT_EVENTS & bit(owner.cursor)) == 0 -> queueRow(eventKey)
       :: (SPLIT_EVENTS & bit(owner.cursor)) && (owner.cursor % 2 == 0 || !(eventsOfKey(eventKey) & bit(owner.cursor - 1))) ->
          owner.markers = owner.markers | bit(owner.cursor / 2 * 2 + eventKey)
       :: else
       fi;
       owner.cursor++;
       sentOffset = max(sentOffset, owner.cursor)
     }
  :: d_step { /* SnapshotBarrier.passHeads. */
       !hasPassedHead && owner.cursor >= head;
       hasPassedHead = true;
       head = 0;
#ifdef ALL_KEYS_WAIT
       withheldMarkers = 63;
#else
       withheldMarkers = owner.markers;
#endif
       withheldMarkers = withheldMarkers & ~(edgesWithSnapshot & bit(0) -> blocksOfPartial(0) : 0);
       withheldMarkers = withheldMarkers & ~(edgesWithSnapshot & bit(1) -> blocksOfPartial(1) : 0)
     }
  :: d_step { /* SinkOutput.updateSpillHold. */
#ifndef SINK_SNAPSHOT_ENDS_EARLY
       withheldMarkers == 0 &&
#endif
       hasPassedHead && owner.unconfirmedKeys == 0;
       isSinkSnapshotOpen = false
     }
  :: assert(owner.markers != 0 || (eventsBefore(owner.cursor) & ~ownerEvents) == 0) /* P1, and complete_through */
  :: d_step { copyOwner(checkpoint, owner, 1) }
  :: d_step { restartOwner(1) }
  :: d_step { restartOwner(0) }
  :: d_step { /* OutstandingMarkers.markEarlierInput. */
       EARLIER_FORMAT;
       restartOwner(1);
#if defined(EARLIER_FORMAT_IS_TRUSTED)
       owner.markers = 0
#elif defined(EARLIER_FORMAT_ENDS_AT_THE_CURSOR)
       owner.markers = markersOfCompleteBlocks(owner.cursor);
       owner.markers = (eventsBefore(owner.cursor) & ~ownerEvents -> markersOfStartedBlocks(owner.cursor) : owner.markers)
#else
       owner.markers = markersOfStartedBlocks(owner.cursor)
#endif
     }
  od
}
