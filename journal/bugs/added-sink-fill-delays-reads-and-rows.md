# An added sink's fill delays new rows and withholds expiring windows

**Found by.** The developers (models), in [nine of 100,000 seeds](../simulation.md#the-100000-seeds-from-700000). Neither case was tried on real processes.

**How it showed.** In five seeds, store requests failed or were slow around an update that added a sink, and an event reached the topic after 2.2 to 3.5 s.
In four, a window was `unavailable` for over 2 s after such an update, although its owner had not failed. No row was wrong.

**Cause.** By the code and two scripted schedules, and not by a step-by-step trace of each seed:

- A fill waits for a confirmed checkpoint of the owner's new epoch, and the added sink gets no new row meanwhile.
- The update restarts the owner. A restarted owner withholds the windows that its predecessor may have expired, and the fill keeps its horizon from passing them.
  In the schedule, that affects a window if the sink is added within about 1.5 s before its expiry.

**Fix.** The handover's checkpoint now says that [the horizon is final](../rebuilding-expiry.md#the-horizon-moves-into-the-tasks-own-backup), so the successor withholds no window. The first wait belongs to R10, and remains.

**Test.** In `AddedSinkScheduleTest`, `expiringWindowStaysReadableDuringTheFill` passes. `addedSinkGetsNewRowsWhileItsOwnerCannotCheckpoint` is expected to fail,
and passes without its fault.
