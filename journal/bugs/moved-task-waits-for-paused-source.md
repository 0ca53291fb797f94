# A moved task waits for a source that has just stalled

**Found by.** The developers (models), in simulation seed 2000000667.

**How it shows.** The event loop of `source-0` is paused for 4.4 s. A drain stops a healthy owner 0.14 s later. Its successor stays `catching_up`, so its keys are
unavailable although it has not failed, which breaks P3.

**Cause.** A new epoch publishes only once it has every source's head (R7). The coordinators do not know of the stall yet, and a source that is still placed gets no replay task.

**Not fixed.** No detection is fast enough to hold back the move. The predecessor's last checkpoint would have to prove that nothing later was published, which changes R7. That was not attempted.

**Test.** `ReplayScheduleTest.movedOwnerRunsWhileASourceIsPaused` is expected to fail.
