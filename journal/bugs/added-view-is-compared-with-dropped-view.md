# An added view was compared only with the job's first views

**Found by.** An independent test of drops.

**How it showed.** A job began at `latest`, and its view was replaced by one from the earliest offset. After Kafka's retention, a twin of that view was accepted and counted 100 of its 1,000 events.

**Cause.** The check of lost input used the start offsets of the first group of views.

**Fix.** It uses the lowest start among the groups that still have a view.

**Test.** `AddedViewTest.addedViewMustStartAsEarlyAsEveryOtherView`.
