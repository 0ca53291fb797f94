# A view that was added after a truncation counted less without notice

**Found by.** It was a lead from reading the code, which the developers (models) reproduced.

**How it showed.** An unclean election removed 100 of 200 counted records, and the loss was accepted. A view that was then added without `start_from`
counted 100 events, while the first view kept its 200.

**Cause.** The update was refused only after a deletion at the start of a partition, or a recreation of the topic.

**Fix.** It is also refused after a source's gap with the cause `truncated` or `diverged`, until the file states a `start_from`.

**Test.** `reproductions/operator/view-added-after-truncation`.

**Cost.** None.
