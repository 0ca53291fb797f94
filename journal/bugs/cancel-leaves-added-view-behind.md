# A cancellation counted as complete while an added view still needed old input

**Found by.** An independent tester (a model).

**How it showed.** A job was cancelled while an added view caught up, and reported a final checkpoint. Kafka deleted the 400,000 records that the first
view had counted. The resumed job needed `--accept-loss`, and the added view kept 51,200 events.

**Cause.** `JobStop` judged the sources of each update alone. The consumer group's offsets also came only from the first views' sources.

**Fix.** A source reports whether it had reached an end offset of the last 1.5 s when it stopped. If it had not, and another source of its partition is ahead, the
stop is incomplete. The sources of added views commit to a consumer group of their own, and the job's group gets the lowest offset.

Waiting for the view was rejected, because its backlog can take hours. A [later fix](restart-during-cancel-separates-views.md) also requires equal positions.

**Test.** `AddedViewCancelTest`, and `reproductions/operator/cancel-leaves-added-view-behind`, also with `--group-offset`.

**Cost.** Each update that adds views adds a consumer group.
