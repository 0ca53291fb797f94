# A repair could not rebuild any task of a job that began with `--from` or `--import`

**Found by** an independent test.

**Symptom.** The repair was accepted, moved the task to an empty prefix, and the task failed again for good, although Kafka had every record.

**Cause.** `JobTopology.hasBase` stayed true for the rebuilt task, which therefore refused to start without a checkpoint. `RepairPlanner` ignored the job's origin.

**Fix.** A repair records its rebuilt tasks in `JobOrigin.BaseExtent`, and those have no base. The rebuild count cannot tell that, because a job inherits the counts of its original.
The planner refuses the owners of imported rows, and the receivers of a job that started with a loss. A task whose base is deleted now fails with `STATE_LOST`, so that the same check decides.

**Tests.** `StartFromStateTest.repairRebuildsATaskOfTheNewJobWhileKafkaHasItsInput` and `ImportTest.repairRebuildsAPartialTaskButNoOwnerOfImportedRows`.

**Cost.** None.
