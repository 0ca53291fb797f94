# A start from state accepted a new input topic with a short retention

**Found by.** An independent test.

**How it showed.** A move with `--from` to a mirror with `retention.ms=900000` got only a warning, while a new job on that topic was refused.

**Cause.** Only the submission of a job without an original checked the [input's durability](weak-input-topics-are-accepted-silently.md).

**Fix.** A start with `--from` checks its input topics if any is another one than the original's. On the same topics it still gets only warnings.

**Test.** `StartFromStateIT.mirroredTopicCountsFromTheStatedOffsets`.

**Cost.** The operator must correct the mirror's setting before the move.
