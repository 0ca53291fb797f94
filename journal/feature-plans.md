# Plans for unbuilt features

These plans come from reading the code at 0602436a. None of their steps has been tried.

## What rankings and prefixes lack
- Seeds with rankings or distributed views in `SeedRun`. Only `RankingScheduleTest` and `PrefixScheduleTest` (14 seeds with random faults) cover them.
- Mutations for `RankingMerger.checkReport` and for `KeyCodec.restoreHeader` in `TopicScan`.
- Tests of 410 for an expired window by prefix, of a ranking on a hopping view, and of rankings after a resume or `--from`.
- An alternating benchmark of the main job with and without the header branch in `KeyHash` and `KeyRouter`, and of ingest with a ranking.
- A run with state beyond memory on real processes, and one with many owners.
- An import into a distributed view was checked once by a script (100,000 rows), and has no test. `braid run` sorts distributed keys by their prefix length first.
