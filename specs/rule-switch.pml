/*
 * The switch of a stored job to new input rules: R1. Every epoch that sends a block, live or from a
 * backfill, has derived it under the same version of the rules.
 *
 * One partition grows to BLOCK_COUNT blocks of two offsets. Its source has EPOCH_COUNT epochs, of
 * which the first runs the earlier release. An epoch starts from any checkpoint or from none, reads
 * ahead before its fence, and goes on beside its successor until it is fenced. A proposal may reach
 * the coordinators at any later time.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK BLOCK_COUNT=3,EPOCH_COUNT=3 END_OFFSET_BEFORE_FENCE END_OFFSET_IGNORED POSITION_IGNORED NO_READ_LIMIT
 * CHECK BLOCK_COUNT=3,EPOCH_COUNT=3 OLD_PROPOSAL_IS_STORED PROPOSAL_RISES SWITCH_BEFORE_IT_IS_STORED RANGE_CROSSES_SWITCH
 * CHECK BLOCK_COUNT=2,EPOCH_COUNT=4
 */

#define BLOCK_SIZE 2
#define NONE 15
#define bit(element) (1 << (element))
#define max(a, b) ((a) > (b) -> (a) : (b))

byte endOffset;

/* The cluster's state. Epochs are numbered from 0, and those below startedEpoch are fenced. */
byte newestEpoch, startedEpoch, storedSwitch = NONE;

/*
 * knownSwitch is from the last placement that the epoch's worker has applied. The output buffer has
 * a bit for each offset in bufferedUnderV1 or bufferedUnderV2.
 */
typedef Epoch {
  byte position, bufferedUnderV1, bufferedUnderV2;
  byte knownSwitch = NONE, seenEndOffset = NONE, proposal = NONE
}
Epoch epochs[EPOCH_COUNT];

/* For each epoch, the first proposal that it has sent. */
byte sentProposals[EPOCH_COUNT] = NONE;

byte sentUnderV1, sentUnderV2;

#define self epochs[_pid]
#define isAlive (startedEpoch <= _pid && _pid <= newestEpoch)
#define isStarted (startedEpoch == _pid)

#ifdef SWITCH_BEFORE_IT_IS_STORED
#define switchOffset (self.knownSwitch == NONE -> self.proposal : self.knownSwitch)
#else
#define switchOffset self.knownSwitch
#endif

#if defined(NO_READ_LIMIT) || defined(SWITCH_BEFORE_IT_IS_STORED)
#define readLimit NONE
#else
#define readLimit (self.knownSwitch == NONE -> self.proposal : NONE)
#endif

/* BatchBuilder.addRecords: the first offset selects the rules for a range, which ends at the switch. */
inline deriveRange(fromOffset, offsetCount) {
  if
  :: fromOffset < switchOffset ->
     self.bufferedUnderV1 = self.bufferedUnderV1 | ((bit(offsetCount) - 1) << fromOffset)
  :: else ->
     self.bufferedUnderV2 = self.bufferedUnderV2 | ((bit(offsetCount) - 1) << fromOffset)
  fi
}

/* Sending at once is the worst case, since any epoch may be fenced at any time. */
inline sendBuffer() {
  if
  :: isStarted ->
     sentUnderV1 = sentUnderV1 | self.bufferedUnderV1;
     sentUnderV2 = sentUnderV2 | self.bufferedUnderV2;
     self.bufferedUnderV1 = 0;
     self.bufferedUnderV2 = 0;
     assert((sentUnderV1 & sentUnderV2) == 0)
  :: else
  fi
}

hidden byte lowestSwitch, fencedEpoch, offset, rangeEnd;

active [EPOCH_COUNT] proctype source() {
end:
  do
  :: atomic { /* The coordinators store this epoch. Its first placement has the switch, if any. */
       _pid == newestEpoch + 1;
       newestEpoch++;
       self.knownSwitch = storedSwitch;
       do
       :: self.position < endOffset -> self.position++
       :: break
       od
     }
  :: d_step { /* R6: all earlier epochs are fenced. */
       isAlive && !isStarted;
       for (fencedEpoch : startedEpoch .. _pid - 1) {
         epochs[fencedEpoch].position = 0;
         epochs[fencedEpoch].bufferedUnderV1 = 0;
         epochs[fencedEpoch].bufferedUnderV2 = 0;
         epochs[fencedEpoch].knownSwitch = 0;
         epochs[fencedEpoch].seenEndOffset = 0;
         epochs[fencedEpoch].proposal = 0
       }
       startedEpoch = _pid;
       sendBuffer()
     }
  :: d_step { /* Reads one offset. */
       isAlive && self.position < endOffset && self.position < readLimit;
       deriveRange(self.position, 1);
       self.position++;
       sendBuffer()
     }
  :: d_step { /* Derives all whole blocks again, for a rebuilt receiver. */
       isStarted;
       for (offset : 0 .. BLOCK_COUNT * BLOCK_SIZE) {
         if
         :: offset % BLOCK_SIZE == 0 && offset + BLOCK_SIZE <= self.position ->
            if
#ifndef RANGE_CROSSES_SWITCH
            :: offset < switchOffset && switchOffset < offset + BLOCK_SIZE ->
               rangeEnd = switchOffset;
               deriveRange(offset, rangeEnd - offset);
               deriveRange(rangeEnd, offset + BLOCK_SIZE - rangeEnd)
#endif
            :: else -> deriveRange(offset, BLOCK_SIZE)
            fi
         :: else
         fi
       }
       skip;
       sendBuffer()
     }
  :: d_step { /* Kafka answers a request for the end offset. */
#ifndef END_OFFSET_BEFORE_FENCE
       isStarted &&
#endif
#ifndef PROPOSAL_RISES
       self.proposal == NONE &&
#endif
       isAlive && _pid > 0 && self.knownSwitch == NONE;
       self.seenEndOffset = endOffset
     }
  :: d_step { /* The answer arrives: RuleSwitch.maybeProposeSwitch. */
       isStarted && self.seenEndOffset != NONE;
#if defined(END_OFFSET_IGNORED)
       lowestSwitch = self.position;
#elif defined(POSITION_IGNORED)
       lowestSwitch = self.seenEndOffset;
#else
       lowestSwitch = max(self.seenEndOffset, self.position);
#endif
       self.proposal = lowestSwitch;
       self.seenEndOffset = NONE;
       sentProposals[_pid] = (sentProposals[_pid] == NONE -> self.proposal : sentProposals[_pid])
     }
  :: d_step { /* RuleSwitchPlanner stores this epoch's proposal. */
#ifndef OLD_PROPOSAL_IS_STORED
       _pid == newestEpoch &&
#endif
       sentProposals[_pid] != NONE && storedSwitch == NONE;
       storedSwitch = sentProposals[_pid]
     }
  :: d_step { isAlive; self.knownSwitch = storedSwitch }
  :: d_step { _pid == 0 && endOffset < BLOCK_COUNT * BLOCK_SIZE; endOffset++ }
  od
}
