/*
 * The evidence of a truncation in another group of views: R7 and R14. Kafka has lost records that both
 * groups have published, and all tasks of the added group have restarted without a trace of them. The first
 * group's source or sink finds the loss at any later time. The added group's owner never serves a read.
 *
 * Timeouts for silent tasks are left out. The cluster state is one variable, and reports can be late.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK RESTART_COUNT=2 NO_WAIT_FOR_SIBLING SKIP_WITHOUT_SIBLING SIBLING_IGNORES_LOSS
 */

/* The first group. It reports a checked leader only after a skip has removed the loss from its input. */
bool isLossStored, isSkipped, isSiblingSettledAtFirst;

/* The added group's source, and its owner. */
bool isRunning, isHalted, isExcluded, hasCheckedReport, isOwnerReleased;
byte restartCount;

init {
end:
  do
  :: d_step { !isLossStored && !isSkipped; isLossStored = true }
  :: d_step { isRunning && (isHalted || isExcluded); isSiblingSettledAtFirst = true } /* A report. */
  :: d_step { /* A skip. */
#ifdef SKIP_WITHOUT_SIBLING
       isLossStored;
#else
       isLossStored && isSiblingSettledAtFirst;
#endif
       isLossStored = false;
       isSkipped = true
     }
  :: d_step { isRunning && isSkipped; hasCheckedReport = true } /* A report. */
  :: d_step { !isRunning; isRunning = true }
  :: d_step { /* A crash. The cluster state holds the source's own loss before it reports it. */
       isRunning && restartCount < RESTART_COUNT;
       restartCount++;
       isRunning = false;
       isExcluded = false;
       hasCheckedReport = false
     }
  :: d_step { /* A step of the source, whose own owner has passed its check. */
       isRunning && !isHalted && !isExcluded;
#if defined(NO_WAIT_FOR_SIBLING)
       isHalted = isLossStored;
       isExcluded = !isLossStored
#elif defined(SIBLING_IGNORES_LOSS)
       isExcluded = isLossStored || hasCheckedReport
#else
       isHalted = isLossStored;
       isExcluded = !isLossStored && hasCheckedReport
#endif
     }
  :: d_step { isRunning && isExcluded; isOwnerReleased = true }
  :: assert(!isOwnerReleased) /* P2 */
  od
}
