# One event time in the far future stops all deletion in a result topic

**Found by.** An audit. This bug is open.

**How it shows.** A window in the year 9999 never expires, so the coordinators [keep extending](future-window-row-deleted.md#third-fix) the topic's `retention.ms`, and the status reports no problem.

**What was considered.** The audit proposed to reject times far beyond the record's Kafka timestamp. That was not built or tried. A limit above real bookings, which lie a year or more ahead, still lets one wrong time stop the
deletion for that long. A producer whose Kafka timestamps are wrong would also have all its events rejected. It would still remove the usual sentinels, such as the years 2099 and 9999.

**Why a counted event has no fix.** Its row must stay in the topic, and Kafka deletes only a prefix of a partition. Writing the row again further on repeats its version, which P2 forbids. Tombstones for the later rows would let compaction remove them,
but the manual promises that none follows an expired window. So only a rejection can help, and only for times beyond its limit.

**Test.** `FarFutureWindowTest`, which is expected to fail.
