/*
 * A result partition loses the last row of a sealed window, which expires at any time: R10 and R13.
 * The row is written again, or its loss is reported. truncation.pml checks how positions reveal a
 * loss, so a position is here only the number of the write that it covers, or 0.
 *
 * The partial tasks keep the horizon and its backup through every failure of the owner.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK LOSS_COUNT=3,FAILURE_COUNT=3 NO_REPORT UNSAVED_CONFIRMATION ONE_CHECKPOINT NO_BACKUP
 */

byte writeCount, loggedWrite, lossCount, failureCount;
byte position, olderPosition, newerPosition, backupPosition;
bool isExpired, isReported, isOlderReported, isNewerReported;

#if defined(UNSAVED_CONFIRMATION)
#define isDurable true
#elif defined(ONE_CHECKPOINT)
#define isDurable (newerPosition > 0)
#else
#define isDurable (newerPosition > 0 && olderPosition > 0)
#endif

active proctype runJob() {
end:
  do
  :: d_step { /* The sink writes the row unless it finds it, and confirms it. */
       !isExpired && position == 0;
       if
       :: loggedWrite == 0 -> writeCount++; loggedWrite = writeCount
       :: else
       fi;
       position = loggedWrite
     }
  :: d_step { lossCount < LOSS_COUNT -> lossCount++; loggedWrite = 0 }
  :: d_step { /* The sink finds that the owner's position is lost. */
       position > 0 && position != loggedWrite;
#ifndef NO_REPORT
       isReported = isExpired;
#endif
       position = 0
     }
  :: d_step { /* A checkpoint. */
       olderPosition = newerPosition;
       isOlderReported = isNewerReported;
       newerPosition = position;
       isNewerReported = isReported
     }
  :: d_step { backupPosition == 0 -> backupPosition = position }
  :: d_step { position > 0 && backupPosition > 0 && isDurable -> isExpired = true }
  :: atomic {
       failureCount < FAILURE_COUNT;
       failureCount++;
       if
       :: skip /* A restart. */
       :: newerPosition = olderPosition; isNewerReported = isOlderReported /* A fallback. */
       :: isExpired = backupPosition > 0; /* A rebuild. */
#ifdef NO_BACKUP
          newerPosition = 0;
#else
          newerPosition = backupPosition;
#endif
          olderPosition = newerPosition;
          isNewerReported = false;
          isOlderReported = false
       fi;
       position = newerPosition;
       isReported = isNewerReported
     }
  :: d_step { /* Nothing is left to write or to check. */
       isExpired && position == 0;
       assert(loggedWrite > 0 || isReported)
     }
  od
}
