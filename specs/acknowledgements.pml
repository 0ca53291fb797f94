/*
 * What a task acknowledges while it downloads a restored checkpoint: R11. It never skips input. It
 * falls back from one corrupt segment without a failure, unless its job stopped during that download.
 * And a stop never waits for the download.
 *
 * One receiver and one partition, whose acknowledged records are deleted at once. The task has restored
 * the checkpoint at offset 2. One of its segments may be corrupt, and all later checkpoints inherit it.
 * The checkpoint at offset 1 is intact, and stays until the download has verified the other. The task may
 * restart at any time, and its job may stop and resume.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK END_OFFSET=5 ACKNOWLEDGE_DURING_DOWNLOAD STOP_WAITS_FOR_DOWNLOAD SKIP_DELETED_INPUT
 */

#define FALLBACK_OFFSET 1
#define RESTORED_OFFSET 2

/* The retained checkpoints, as their cursors and the numbers of events in their rows. */
byte olderOffset = FALLBACK_OFFSET, newerOffset = RESTORED_OFFSET, newerCount = RESTORED_OFFSET;
byte cursor = RESTORED_OFFSET, eventCount = RESTORED_OFFSET;
byte acknowledgedOffset = FALLBACK_OFFSET;
bool isCorrupt, isVerified, isStopping, hasStoppedUnverified, hasFailed;

#if defined(ACKNOWLEDGE_DURING_DOWNLOAD)
#define mayAcknowledge true
#elif defined(STOP_WAITS_FOR_DOWNLOAD)
#define mayAcknowledge isVerified
#else
#define mayAcknowledge (isVerified || isStopping)
#endif

init {
  if
  :: isCorrupt = true
  :: skip
  fi;
end:
  do
  :: d_step { !hasFailed && !isStopping && cursor < END_OFFSET; cursor++; eventCount++ }
  :: d_step { !hasFailed; olderOffset = newerOffset; newerOffset = cursor; newerCount = eventCount }
  :: d_step { /* Sends its status to the source. */
       !hasFailed;
       acknowledgedOffset = (mayAcknowledge && olderOffset > acknowledgedOffset -> olderOffset : acknowledgedOffset);
       assert(!isStopping || olderOffset < cursor || acknowledgedOffset == cursor)
     }
  :: d_step { !hasFailed; isStopping = !isStopping; hasStoppedUnverified = hasStoppedUnverified || !isVerified }
  :: d_step { !hasFailed; cursor = newerOffset; eventCount = newerCount; isVerified = false } /* Restarts. */
  :: d_step { !hasFailed && !isCorrupt; isVerified = true }
  :: d_step { /* Finds the corrupt segment, and falls back. */
       !hasFailed && isCorrupt;
       isCorrupt = false;
       olderOffset = FALLBACK_OFFSET; newerOffset = FALLBACK_OFFSET; newerCount = FALLBACK_OFFSET;
       cursor = FALLBACK_OFFSET; eventCount = FALLBACK_OFFSET;
#ifdef SKIP_DELETED_INPUT
       cursor = acknowledgedOffset;
#endif
       hasFailed = cursor < acknowledgedOffset
     }
  :: assert(eventCount == cursor && (!hasFailed || hasStoppedUnverified))
  od
}
