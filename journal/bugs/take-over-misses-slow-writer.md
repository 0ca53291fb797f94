# A take-over is accepted while the original writes with a long commit interval

**Found by:** An independent tester (a model).

**How it showed:** With `commit_interval_ms = 30000`, both clusters wrote afterwards
(`reproductions/leads/take-over-misses-slow-writer`).

**Cause:** The take-over only watched the topic's end offsets for 3 s.

**Fix:** It also challenges the holder of the topic's [claim](../copied-stores.md#claims), whose coordinators answer within a
second whether or not rows are written.

**Test:** `SameUriCopyIT` attempts a take-over while the original is idle.

**Cost:** Each coordinator reads two transactional ids a second for each sink.
