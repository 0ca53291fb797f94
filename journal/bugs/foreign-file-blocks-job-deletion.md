# One file of another program blocked the deletion of all jobs

**Found by.** An independent tester (a model).

**How it showed.** After `cp --backup` had left a file with a tilde under a job's prefix, that job and the next one stayed `deleting`.

**Cause.** A listing returned the name, and the deletion refused it as invalid. A directory marker in S3 had the same effect.

**Fix.** Listings omit names that no object can have.

**Test.** `DirectoryObjectStoreTest.fileOfAnotherProgramIsNotListed`, `S3ObjectStoreTest.directoryMarkerIsNotListed`, and
`reproductions/connectors/foreign-file-blocks-job-deletion`.

**Cost.** Such a file stays after the job is deleted.
