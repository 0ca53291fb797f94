/*
 * Checksums in cursors: R7. Kafka returns to an older copy RESTORE_COUNT times, and writes new records
 * with the lost ones' offsets and leader epoch. No receiver then applies a frame after a replaced record,
 * or a replacement of a record that the source's epoch has read.
 *
 * The source has no checkpoint, so that only its receivers have evidence. A record's checksum is the
 * number of its append. A lookup counts once the source has read up to its batch. The code also relies on
 * an earlier one until then, so after a restore in between it can send frames before it stops.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK RESTORE_COUNT=1 NO_LOOKUP CHECKSUM_NOT_STORED ANY_EPOCH_VOUCHES UNVERIFIED_BACKFILL
 */

#define LOG_SIZE 3
#define MAX_SOURCE_EPOCH 3

byte endOffset, appendCount, restoreCount, checksumAt[LOG_SIZE];

/* The source: its epoch, the records that it has read, and what each earlier epoch's lookup covers. */
byte sourceEpoch = 1, position, readChecksum[LOG_SIZE], checkedOffset[MAX_SOURCE_EPOCH + 1];

/* A cursor, the record before it, and the SourceChecksum of the frame that has set it. */
typedef Cursor { byte offset; byte appliedChecksum; byte batchEnd; byte batchChecksum; byte epoch };
Cursor current[2], saved[2];

#define isPresent(end, checksum) (end == 0 || (end <= endOffset && checksumAt[end - 1] == checksum))
#define isSourceIntact (position == 0 || (position <= endOffset && checksumAt[position - 1] == readChecksum[position - 1]))
#ifdef ANY_EPOCH_VOUCHES
#define epochOf(task) 0
#else
#define epochOf(task) current[task].epoch
#endif

inline copyCursor(from, to) {
  to.offset = from.offset;
  to.appliedChecksum = from.appliedChecksum;
  to.batchEnd = from.batchEnd;
  to.batchChecksum = from.batchChecksum;
  to.epoch = from.epoch
}

inline stepReceiver(task) {
  if
  :: d_step {
       copyCursor(current[task], saved[task]);
#ifdef CHECKSUM_NOT_STORED
       saved[task].batchEnd = 0
#endif
     }
  :: d_step { copyCursor(saved[task], current[task]) }
  :: d_step { /* A lookup. The source has read up to the batch, so its readers verify it from now on. */
       current[task].batchEnd <= position && isSourceIntact &&
           isPresent(current[task].batchEnd, current[task].batchChecksum) &&
           checkedOffset[epochOf(task)] < current[task].batchEnd;
       checkedOffset[epochOf(task)] = current[task].batchEnd
     }
  :: d_step { /* A frame of one record, which a backfill reads from Kafka again. */
       current[task].offset < position && current[task].offset < endOffset &&
#ifndef UNVERIFIED_BACKFILL
           isSourceIntact &&
#endif
#ifdef NO_LOOKUP
           true;
#else
           (current[task].epoch == sourceEpoch || current[task].batchEnd <= checkedOffset[epochOf(task)]);
#endif
       assert(isPresent(current[task].offset, current[task].appliedChecksum)); /* P1 */
       assert(checksumAt[current[task].offset] == readChecksum[current[task].offset]); /* R1 */
       current[task].appliedChecksum = checksumAt[current[task].offset];
       current[task].offset++;
       current[task].batchEnd = position;
       current[task].batchChecksum = readChecksum[position - 1];
       current[task].epoch = sourceEpoch
     }
  fi
}

init {
  byte index;
end:
  do
  :: stepReceiver(0)
  :: stepReceiver(1)
  :: d_step { endOffset < LOG_SIZE; appendCount++; checksumAt[endOffset] = appendCount; endOffset++ }
  :: d_step { position < endOffset && isSourceIntact; readChecksum[position] = checksumAt[position]; position++ }
  :: d_step { /* The source restarts. */
       sourceEpoch < MAX_SOURCE_EPOCH;
       sourceEpoch++;
       position = 0;
       for (index : 0 .. LOG_SIZE - 1) { readChecksum[index] = 0 }
       for (index : 0 .. MAX_SOURCE_EPOCH) { checkedOffset[index] = 0 }
       index = 0
     }
  :: atomic { /* A restore. */
       restoreCount < RESTORE_COUNT && endOffset > 0;
       select(index : 0 .. endOffset - 1);
       d_step { restoreCount++; endOffset = index; index = 0 }
     }
  od
}
