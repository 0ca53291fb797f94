/*
 * Sent positions: R7. Kafka loses its end LOSS_COUNT times and regrows. No task has a checkpoint, and no
 * receiver outlives the source. An epoch then takes no head after the loss of a record whose position had
 * reached a majority of the coordinators.
 *
 * A record's checksum is the number of its append, and vouches for all earlier records. A report can miss
 * any coordinator. The coordinators keep their memory. Kafka loses nothing between an epoch's check and its
 * read of that batch, where the code compares the leader epoch and repeats the lookup.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK LOSS_COUNT=2 NO_CHECK ONE_REPLY REQUEST_BEFORE_FENCE REPORT_BEFORE_CHECK LAST_REPORT_WINS
 */

#define LOG_SIZE 3
#define COORDINATOR_COUNT 3
#define MAX_SOURCE_EPOCH 3

typedef Position { byte end; byte checksum };

byte endOffset, appendCount, lossCount, checksumAt[LOG_SIZE];
Position stored[COORDINATOR_COUNT];

/* The highest position that a majority has got. */
Position recorded;

/* The current epoch, and the replies for its successor. */
byte sourceEpoch = 1;
bool hasHead = true;
Position fetched, inherited, reply;
byte reportMask, replyMask;

#define isPresent(position) (position.end == 0 || (position.end <= endOffset && checksumAt[position.end - 1] == position.checksum))
#define isMajority(mask) (mask == 3 || mask > 4)
#ifdef ONE_REPLY
#define hasEnoughReplies (replyMask != 0)
#else
#define hasEnoughReplies isMajority(replyMask)
#endif

inline copyPosition(from, to) {
  to.end = from.end;
  to.checksum = from.checksum
}

inline mergePosition(from, to) {
  if
  :: from.end > to.end -> copyPosition(from, to)
  :: else
  fi
}

inline stepCoordinator(slot) {
  if
  :: d_step { /* A report. */
#ifdef REPORT_BEFORE_CHECK
       fetched.end > 0;
#else
       fetched.end > 0 && hasHead;
#endif
#ifdef LAST_REPORT_WINS
       copyPosition(fetched, stored[slot]);
#else
       mergePosition(fetched, stored[slot]);
#endif
       reportMask = reportMask | (1 << slot);
       if
       :: isMajority(reportMask) && hasHead -> mergePosition(fetched, recorded)
       :: else
       fi
     }
  :: d_step { /* A reply. */
#ifndef REQUEST_BEFORE_FENCE
       !hasHead;
#endif
       mergePosition(stored[slot], reply);
       replyMask = replyMask | (1 << slot)
     }
  fi
}

init {
  byte index;
end:
  do
  :: stepCoordinator(0)
  :: stepCoordinator(1)
  :: stepCoordinator(2)
  :: d_step { endOffset < LOG_SIZE; appendCount++; checksumAt[endOffset] = appendCount; endOffset++ }
  :: d_step { /* A fetch, which verifies the previous batch. */
       fetched.end < endOffset && isPresent(fetched);
       fetched.checksum = checksumAt[fetched.end];
       fetched.end++;
       reportMask = 0
     }
  :: d_step { /* The check passes. */
#ifdef NO_CHECK
       !hasHead && hasEnoughReplies;
#else
       !hasHead && hasEnoughReplies && isPresent(reply);
#endif
       assert(isPresent(recorded)); /* P2 */
       hasHead = true;
       copyPosition(reply, inherited);
       reply.end = 0;
       reply.checksum = 0;
       replyMask = 0
     }
  :: d_step { /* The epoch is fenced, and its successor starts. */
       sourceEpoch < MAX_SOURCE_EPOCH;
       sourceEpoch++;
       hasHead = false;
       fetched.end = 0;
       fetched.checksum = 0;
       inherited.end = 0;
       inherited.checksum = 0;
       reportMask = 0;
#ifndef REQUEST_BEFORE_FENCE
       reply.end = 0;
       reply.checksum = 0;
       replyMask = 0
#endif
     }
  :: atomic { /* A loss. */
       lossCount < LOSS_COUNT && endOffset > 0 && fetched.end >= inherited.end;
       select(index : 0 .. endOffset - 1);
       d_step { lossCount++; endOffset = index; index = 0 }
     }
  od
}
