# Accepted jobs made a cluster state that ended the coordinators

**Found by.** An independent tester (a model).

**How it showed.** 21 jobs with lists of 100,000 values made a state of 69 MB. A coordinator exited whenever it had to send that to a
worker.

**Cause.** The state travels as one packet of at most 64 MiB, and no submission checked its size.

**Fix.** A submission or an added view is refused if all compiled jobs would then exceed 24 MiB. Stored jobs still resume.

**Test.** `JobOperationsTest.jobThatWouldMakeTheClusterStateTooLargeIsRefused`, and `reproductions/leads/large-plans-end-coordinators`.

**Cost.** A cluster takes seven such jobs, where one with large coordinators took 19.

**Other attempts.** Sending the state in parts would not help: a coordinator of 512 MiB ran out of heap below the packet's limit.
