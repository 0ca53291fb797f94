# A recovery hid a sink that committed nothing

**Found by.** The loss of a rack with 750 MB a task. A restored sink committed twice in 56 s. Its recovery counted as complete after 6.4 s, and the job reported no problem.

**Cause.** A sink task publishes as soon as it has subscribed to its owners, and a recovery's last phase ended when all its tasks published. The owners did report `sink_stalled`. But the coordinator
dropped every stall unless the job was `running`, and the job was `recovering` because of that very sink. With a machine lost every 30 s, a large job is `recovering` much of the time anyway.

**Fix.** A recovery has a fifth phase, `committed_after_ms`, which ends when its sink tasks have caught up with their owners. The dashboard's total and `braid status` show it.
`sink_stalled` is reported in every state of the job, unless a sink task is down or another cause explains it.

The first plan was to let `running_after_ms` wait for the sinks. But the check of large runs excuses every task of a recovery until that time, a lost source too, so a slow sink would have excused all keys.
Waiting only for a sink's first commit would have missed the case above.

**Test.** `RecoveryListTest.recoveryOfASinkEndsOnlyWithItsCommits` and `DeliveryTrackerTest`.

**What remains.** The phase covers lost sinks. The rows of a lost owner behind a healthy sink show only in the sink's `lag_ms`. A lost sink's phase also lasts while one of its owners is down.
