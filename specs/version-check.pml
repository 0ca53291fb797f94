/*
 * The check of a result topic after a change of an input partition's leader: R7. The sink writes no
 * row, and the owner answers no read, that lacks an event of an earlier row in the topic.
 *
 * One key has all events. An event is its offset and leader epoch, so a row is the owner's cursor
 * and the epoch before it, and its version is that cursor. The partition gets a new leader
 * ELECTION_COUNT times while the source and the owner are down, and that leader may lack any tail
 * of the log. A second owner keeps running and has no evidence. Tasks restart from their
 * checkpoints any number of times. The timeout of reads is left out, and input-truncation.pml has
 * the evidence in cursors.
 *
 * A third owner, of a view without a sink, fails with each election. It answers no read while the topic
 * has a row that covers lost events, which it may have served too.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK ELECTION_COUNT=2 SURVIVOR_EXCUSES_CHECK SOURCE_IGNORES_UNFINISHED_CHECK NO_POSITION_CHECK
 * CHECK ELECTION_COUNT=2 LEADER_STORED_BEFORE_CHECK SCAN_FROM_TOPIC_END READ_BEFORE_CHECK
 * CHECK ELECTION_COUNT=2 WAIT_FOR_OWN_SINKS_ONLY
 */

#define LOG_SIZE 3
#define TOPIC_SIZE 3

byte endOffset, leaderEpoch, logEpoch[LOG_SIZE];
byte rowCount, rowCursor[TOPIC_SIZE], rowEpoch[TOPIC_SIZE];

/* The owner, and its checkpoint with the confirmed position in the topic. */
bool isOwnerRunning = true, isRecovered = true, isChecking;
byte cursor, cursorEpoch, savedCursor, savedEpoch, confirmedCount, savedConfirmedCount;

/* Whether the owner without a sink answers reads. */
bool isOtherViewReadable = true;

/* The source's TruncationEvidence. */
bool isSourceRunning = true, isFinal = true;
byte savedCheckedEpoch;

#define epochBefore(offset) (offset == 0 -> 0 : logEpoch[offset - 1])
#define isContained(offset, epoch) (offset <= endOffset && epochBefore(offset) == epoch)
#define coversRow(row) \
  (row >= rowCount || (rowCursor[row] <= cursor && isContained(rowCursor[row], rowEpoch[row])))
#define isRowIntact(row) (row >= rowCount || isContained(rowCursor[row], rowEpoch[row]))
#define coversTopic (coversRow(0) && coversRow(1) && coversRow(2))

#ifdef SCAN_FROM_TOPIC_END
#define scanStart rowCount
#else
#define scanStart confirmedCount
#endif
#ifdef NO_POSITION_CHECK
#define passesCheck(row) (row < scanStart || row >= rowCount || rowCursor[row] <= cursor)
#else
#define passesCheck(row) (row < scanStart || coversRow(row))
#endif

init {
  byte keptCount;
end:
  do
  :: d_step { endOffset < LOG_SIZE; logEpoch[endOffset] = leaderEpoch; endOffset++ }
  :: d_step { /* A frame, which the source sends only if the log has the owner's cursor. */
       isOwnerRunning && isSourceRunning && isContained(cursor, cursorEpoch);
       cursor = endOffset;
       cursorEpoch = epochBefore(endOffset);
#ifndef SURVIVOR_EXCUSES_CHECK
       isChecking = isChecking || (!isRecovered && !isFinal);
#endif
       isRecovered = true
     }
  :: d_step { /* The check passes. Otherwise the sink stops, so this step stays disabled. */
       isOwnerRunning && isChecking && passesCheck(0) && passesCheck(1) && passesCheck(2);
       isChecking = false
     }
  :: d_step { /* A transaction, with the row's input position. */
       isOwnerRunning && isRecovered && !isChecking && rowCount < TOPIC_SIZE &&
           cursor > (rowCount == 0 -> 0 : rowCursor[rowCount - 1]);
       assert(coversTopic); /* P2 */
       rowCursor[rowCount] = cursor;
       rowEpoch[rowCount] = cursorEpoch;
       rowCount++
     }
  :: d_step { isOwnerRunning && isRecovered && !isChecking; confirmedCount = rowCount }
  :: d_step { /* A read. */
#ifndef READ_BEFORE_CHECK
       !isChecking &&
#endif
           isOwnerRunning && isRecovered;
       assert(coversTopic) /* P2 */
     }
  :: d_step { /* A frame for the owner without a sink. */
#ifndef WAIT_FOR_OWN_SINKS_ONLY
       isFinal &&
#endif
           isSourceRunning;
       isOtherViewReadable = true
     }
  :: d_step { /* A read of that owner. */
       isOtherViewReadable;
       assert(isRowIntact(0) && isRowIntact(1) && isRowIntact(2)) /* P2 */
     }
  :: d_step { /* A status of the owner. */
#ifndef SOURCE_IGNORES_UNFINISHED_CHECK
       !isChecking &&
#endif
           isOwnerRunning && isSourceRunning && isRecovered;
       isFinal = true
     }
  :: d_step { /* A checkpoint of the source. */
       isSourceRunning;
#ifdef LEADER_STORED_BEFORE_CHECK
       savedCheckedEpoch = leaderEpoch
#else
       savedCheckedEpoch = (isFinal -> leaderEpoch : savedCheckedEpoch)
#endif
     }
  :: d_step {
       isOwnerRunning;
       savedCursor = cursor;
       savedEpoch = cursorEpoch;
       savedConfirmedCount = confirmedCount
     }
  :: d_step { /* The owner crashes. */
       isOwnerRunning;
       isOwnerRunning = false;
       isRecovered = false;
       isChecking = false;
       cursor = savedCursor;
       cursorEpoch = savedEpoch;
       confirmedCount = savedConfirmedCount
     }
  :: isOwnerRunning = true
  :: isSourceRunning = false
  :: d_step { !isSourceRunning; isSourceRunning = true; isFinal = leaderEpoch <= savedCheckedEpoch }
  :: atomic { /* An election. */
       leaderEpoch < ELECTION_COUNT && !isSourceRunning && !isOwnerRunning;
       select(keptCount : 0 .. endOffset);
       d_step { leaderEpoch++; endOffset = keptCount; keptCount = 0; isOtherViewReadable = false }
     }
  od
}
