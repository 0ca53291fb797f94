# Tasks that kill workers

## The problem

A task that exhausts its worker's heap is recovered on another worker and does it again. One record could so end every worker, and every other
job with them. That task should fail instead. But a worker has about 20 tasks, and a machine is lost every few minutes, so the difficulty is to blame
no other.

## Options

| Option | Result |
| --- | --- |
| Count each task's lost workers | On three workers, every task of the first victim follows the faulty one with a chance of a half. It also cannot tell `kill -9` from a crash. |
| Isolate suspects on workers of their own, or bisect them | Needs about log2(20) more deaths, and spare workers that a small cluster lacks. |
| Record the running task in a memory-mapped file, and read it after the restart | Survives any death, but a busy innocent task is running in half of all kills, and a worker that never restarts tells nothing. |
| **The dying worker names the task, on evidence** | Chosen. A kill from outside produces no report. A lost report only costs one more worker. |

These were compared by reasoning, and only the last was built.

## Evidence for an exhausted heap

The thread that gets the `OutOfMemoryError` is a poor guide: beside a leak, it belongs to whichever task makes the most garbage. The bytes that a task has
allocated have the same fault. But over any interval, a task still holds at least what it has allocated, less all that the collector has
freed. The JVM counts allocations for each thread, so the worker charges them to the running task and keeps the best such bound, with one sample
a second. A task is named if its bound is a quarter of the heap after the last full collection. The other tasks' garbage lowers the bound, so a slow
leak in a busy worker is not attributed.

## Sending the report

`-XX:+ExitOnOutOfMemoryError` ends the JVM before any Java code runs, so it had to go. It also covered errors that a `CompletableFuture` or Netty
catches, which could leave a fetcher stuck in a live worker. A soft reference as a detector was rejected, because the collector may clear it in a worker that
would have survived. `-XX:OnOutOfMemoryError` now sends the process SIGTERM, and fires for the same errors as the old flag.

That signal first started a drain, whose preload ran the faulty record on a second worker and ended it with no report. A worker now waits 300 ms after SIGTERM, and does
not drain if a thread has failed.

Each failing thread releases a heap reserve. There are three, because the leaking thread may still be running when another fails first.

The first version reported only after the error. That passed on idle workers of 256 MiB. On three workers of 512 MiB with 5,000 events/s, on busy cores, the
JVM collected for up to 8 s before the report left. The worker was revoked after 1.8 s, so the task had reached the third worker before the first two
reports arrived, and all three died. A worker now also reports early: after a collection that leaves the heap three quarters full, if one call has allocated half the
heap and its task holds a quarter. Coordinators discard a report if its session still sends heartbeats 15 s later. The worker [withdraws it](bugs/killed-worker-fails-healthy-task.md) if the call returns.

A leak of 20 KB for each record spans many calls, and still ended all three workers. So a task with a recent crash that loses another worker now waits up to 15 s
for that worker's report before it is placed again.

On 8 cores, `CrashingTaskIT` lost reports in two ways. The error ended the heartbeat loop and shut down its socket, so the report now also uses a new loop and
new connections. And the last worker's report expired, because coordinators that hear no worker revoke none, so now only a later heartbeat expires a report.

Tracking costs 90 ns for each step, message or callback of a task, measured in a loop on a busy machine.

## Counting

The limit is two workers, so that a cluster of three keeps one. The count is shared by a job's tasks: otherwise a bad function on 8 partitions
would end 16 workers, where it now ends 9. The warm-up copies a running job on every new worker, so it is skipped for a job that has ended one.

## A lost first report

On a machine at three times its cores' load, `CrashingTaskIT` once lost all three workers. The first worker logged the leaking task, but the stored
records show that its report never arrived. The probable cause is that the report found no heap: a thread made one attempt, and three failed threads had
released all reserves at once. A thread now makes three attempts, there are five reserves, and a dropped report is sent again. I did not reproduce the failure.

## The kernel's OOM killer

A function that leaks memory outside the heap gets its worker a SIGKILL, which leaves no time for a report.

| Option | Result |
| --- | --- |
| The exit watcher reads the control group's `oom_kill` counter, and a mapped file with the running function | Not built. Where the kernel kills a whole control group, the watcher dies too. |
| Report when memory is nearly exhausted | Not built. It needs the limits of both versions of control groups, and a fast leak crosses the last tenth between two samples. |
| Charge the growth to whichever function a sample finds running | Not built. A slow function on the same event loop would be blamed. |
| Charge the growth by each step's page faults, and report early, as for a heap that fills | Chosen |

The growth is that of the anonymous resident memory beyond the committed heap and an allowance for the JVM. Faults are counted only while there is such an excess, and only a worker with functions takes samples.
So a leak is missed if the worker's limit leaves it less than the threshold, if it reaches the limit within about 200 ms, or if it is on a thread that the function has started.

`CrashingTaskIT` leaks 1 GB and then sends its own worker a SIGKILL. The kernel's killer itself has not been tested.
