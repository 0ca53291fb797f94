/*
 * The bounded history of hot sets: R8. Every block that a receiver may still need has its own hot
 * set in the history, or can be derived again from records that the retention margin has kept.
 *
 * One source reads BLOCK_COUNT blocks of two offsets. CHANGED_BLOCKS has a bit for each block whose
 * hot set differs from the one before. The source checkpoints CHECKPOINT_COUNT times, and restarts
 * any number of times, from either retained checkpoint. Kafka may delete everything that any epoch's
 * margin ever released.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK BLOCK_COUNT=6,CHANGED_BLOCKS=126,CHECKPOINT_COUNT=2 KEEP_ONLY_FIRST_SET DISCARD_NEWEST_SET UNMARKED_GAP NO_SET_LIMIT
 * CHECK BLOCK_COUNT=6,CHANGED_BLOCKS=126,CHECKPOINT_COUNT=2 MARGIN_IGNORES_GAP MARGIN_IGNORES_RESTART MARGIN_IGNORES_FALLBACK
 * CHECK BLOCK_COUNT=6,CHANGED_BLOCKS=126,CHECKPOINT_COUNT=2 FALLBACK_TRIM_NOT_SAVED
 * CHECK BLOCK_COUNT=7,CHANGED_BLOCKS=218,CHECKPOINT_COUNT=2
 */

#define BLOCK_SIZE 2
#define MAX_SET_COUNT 3
#define NONE 15
#define bit(element) (1 << (element))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* No receiver needs an offset below neededOffset. Kafka may have deleted those below releasedOffset. */
byte neededOffset, releasedOffset;

/* What a checkpoint holds. The history has a bit for each entry, and for each entry that is a gap. */
typedef Source { byte block, trimOffset, fallbackBlock, fallbackTrimBlock, entries, gaps }
Source live, newest, older;
byte checkpointCount;
#define trimBlock (live.trimOffset / BLOCK_SIZE)

hidden byte element, entry, gapBlock, nextBlock, setCount, offset, checkedBlock;

inline copyState(target, source) {
  target.block = source.block;
  target.trimOffset = source.trimOffset;
  target.fallbackBlock = source.fallbackBlock;
  target.fallbackTrimBlock = source.fallbackTrimBlock;
  target.entries = source.entries;
  target.gaps = source.gaps
}

inline findFloorEntry(upperBlock) {
  entry = NONE;
  for (element : 0 .. BLOCK_COUNT) {
    entry = (element <= upperBlock && (live.entries & bit(element)) -> element : entry)
  }
}
#define isEntrySet (entry != NONE && !(live.gaps & bit(entry)))

inline findHigherEntry(lowerBlock, result) {
  result = NONE;
  for (element : 0 .. BLOCK_COUNT) {
    result = (result == NONE && element > lowerBlock && (live.entries & bit(element)) -> element : result)
  }
}

inline countEntries() {
  setCount = 0;
  for (element : 0 .. BLOCK_COUNT) { setCount = setCount + ((live.entries >> element) & 1) }
}

/* HotSetHistory.trimSets. */
inline trimSets(firstBlock) {
  findFloorEntry(firstBlock);
  live.entries = live.entries & ~(bit(min(entry, firstBlock)) - 1);
#ifdef KEEP_ONLY_FIRST_SET
  findHigherEntry(firstBlock, gapBlock);
#else
  findHigherEntry(firstBlock + 1, gapBlock);
#endif
  do
  :: findHigherEntry(gapBlock, nextBlock);
     countEntries();
     if
     ::
#ifdef NO_SET_LIMIT
        false &&
#endif
#ifndef DISCARD_NEWEST_SET
        (live.entries >> nextBlock) > 1 &&
#endif
        nextBlock != NONE && setCount > MAX_SET_COUNT ->
        live.entries = live.entries & ~bit(nextBlock);
#ifndef UNMARKED_GAP
        live.gaps = live.gaps | bit(gapBlock)
#endif
     :: else -> break
     fi
  od;
  live.gaps = live.gaps & live.entries;
  assert(setCount <= MAX_SET_COUNT + 1) /* The first two sets, a gap, and the newest set. */
}

/* SourceTask's retention margin. */
inline releaseOffsets() {
  offset = live.trimOffset;
#ifndef MARGIN_IGNORES_GAP
  for (checkedBlock : trimBlock .. live.block) {
    findFloorEntry(checkedBlock);
    offset = (isEntrySet -> offset : min(offset, max(0, checkedBlock - 1) * BLOCK_SIZE))
  }
#endif
#ifndef MARGIN_IGNORES_RESTART
  offset = (trimBlock == live.fallbackTrimBlock -> offset : min(offset, max(0, trimBlock - (trimBlock != live.fallbackTrimBlock + 1)) * BLOCK_SIZE));
#endif
#ifndef MARGIN_IGNORES_FALLBACK
  offset = min(offset, live.fallbackBlock * BLOCK_SIZE);
#endif
  releasedOffset = max(releasedOffset, offset)
}

inline checkHistory() {
  assert(live.block * BLOCK_SIZE >= releasedOffset);
  for (checkedBlock : min(neededOffset / BLOCK_SIZE, live.block) .. live.block) {
    findFloorEntry(checkedBlock);
    if
    :: isEntrySet -> /* R1: the entry is this block's hot set. */
       assert((CHANGED_BLOCKS & (bit(checkedBlock + 1) - bit(entry + 1))) == 0)
    :: else -> /* A backfill derives it from the block before. The live reader cannot. */
       assert(checkedBlock < live.block && (checkedBlock - 1) * BLOCK_SIZE >= releasedOffset)
    fi
  }
  skip
}

/* Releasing at once is the worst case, since a start offset may be outdated. */
inline finishStep() {
  releaseOffsets();
  checkHistory()
}

init {
  byte startBlock;
  d_step { live.entries = 1; newest.entries = 1; older.entries = 1 }
end:
  do
  :: d_step { /* Reads a block, which gives the next one's hot set. */
       live.block < BLOCK_COUNT;
       live.block++;
       live.entries = live.entries | (CHANGED_BLOCKS & bit(live.block));
       finishStep()
     }
  :: d_step { /* Receivers acknowledge an offset, or a successor learns that they did. */
       live.trimOffset < live.block * BLOCK_SIZE;
       live.trimOffset++;
       neededOffset = max(neededOffset, live.trimOffset);
       finishStep()
     }
  :: atomic { /* Learns the partition's start offset. */
       select(startBlock : trimBlock .. releasedOffset / BLOCK_SIZE);
       d_step { trimSets(startBlock); startBlock = 0; finishStep() }
     }
  :: d_step {
       checkpointCount < CHECKPOINT_COUNT;
       checkpointCount++;
       live.fallbackBlock = newest.block;
       live.fallbackTrimBlock = newest.trimOffset / BLOCK_SIZE;
       copyState(older, newest);
       copyState(newest, live);
       finishStep()
     }
  :: d_step { /* Restarts. */
       copyState(live, newest);
#ifdef FALLBACK_TRIM_NOT_SAVED
       live.fallbackTrimBlock = trimBlock;
#endif
       finishStep()
     }
  :: d_step { /* Restarts, and finds the newest checkpoint corrupt. No other one is. */
       checkpointCount = CHECKPOINT_COUNT;
       copyState(newest, older);
       copyState(live, older);
       finishStep()
     }
  od
}
