# A task that halts or hangs without a report never fails

**This bug is open for a worker that gets SIGKILL.**

**Found by.** The developers (models).

**How it shows.** A function that calls `Runtime.halt` ended all three workers in turn. One that never returns on a background thread
stopped its partition, and the job was only `degraded` after 90 s.

**Cause.** Coordinators cannot tell a crash [without a report](../tasks-that-kill-workers.md) from a lost machine. The watchdog observes
only event loops.

**Fix.** Each case now leaves evidence, and only evidence counts.

- The class loader replaces a function's calls of `Runtime.halt` with `Runtime.exit`, which the worker reports (`HaltRewriter`).
- The watchdog observes each function call of a task, on any thread (`FunctionCallTracker`). A long series of short calls is no hang.
- While a task's step has called a function, the thread's name includes the task. After a native crash, the exit watcher finds that name in the JVM's error file, and sends
  a report that the worker has prepared.

**Test.** `FunctionCallTrackerTest`, and `reproductions/sql/faulty-function-fails-no-task` without an option, with `--hang` and with `--crash`.

**Cost.** Three thread-local lookups for each call, and two changes of the thread's name for each step with calls. Neither was measured. A single call of over 30 s now
ends its worker on a background thread too.

## What remains

The kernel's OOM killer sends SIGKILL, which leaves the same traces as an operator's. Counting those losses would fail healthy tasks. An exit from native code, or
`Runtime.halt` through reflection, leaves no evidence either. The script with `--sigkill` is the expected failure.

A [wait after two quick losses](overtaken-crash-report.md#a-failed-attempt-for-two-late-reports) was tried. The script still ended all three workers.
