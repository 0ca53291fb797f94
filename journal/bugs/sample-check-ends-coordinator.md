# The check of a topic's sample exhausted a coordinator's heap

**Found by.** An independent tester (a model).

**How it showed.** A job had 64 views with eight text operations each, and its topic one record of 900 KB. Its submission ended a coordinator of 512 MiB.

**Cause.** Each view has an evaluator of its own, whose buffers kept the size of that record.

**Fix.** Each evaluator releases the record and its buffers before the next view is evaluated.

**Test.** `SampleCheckTest.viewsRetainNothingOfARecord`, and `reproductions/connectors/sample-check-ends-coordinator`.

**Cost.** None.
