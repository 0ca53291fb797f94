# A slow worker keeps its sources

**Found by.** Two runs of the main job with 2,001 workers.

**How it showed.** Four source workers whose hosts stole about 60% of their time had 550 of the 612 late probes. One was slow for the whole run.

**Cause.** A worker gave up all of its tasks or none, so the high thresholds that protect owners from needless downloads applied to sources too.

**Fix.** `SlowSourcePlanner` [moves sources and sinks](../moving-slow-sources.md) at lower delays, compared with the other workers that have sources. The first seconds of a slow period stay late, which is a known issue.

**Test.** `SlowSourceTest`.
