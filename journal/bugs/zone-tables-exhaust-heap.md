# Copies of the time zone rules exhausted a worker's heap

**Found by.** An independent test.

**How it showed.** A job had 240 expressions with `AT TIME ZONE` and a column as the zone. Its first record ended a worker with 256 MiB.

**Cause.** Each expression of a decoded plan had its own `TimeZoneTable`, and each table decoded the rules of all zones, which take 1 to 2 MB.

**Fix.** Equal tables of all zones are one instance in a process, which keeps the last four. My first fix was a synchronized weak map, which `DeterminismTest` forbids in the core.

**Test.** `TimeZoneTest.decodedPlansShareOneCopyOfTheRules`.

**Cost.** Decoding a plan compares each such table's text once, and a process keeps up to 8 MB of rules after their jobs have ended.
