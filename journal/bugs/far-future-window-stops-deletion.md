# One event time in the far future stops all deletion in a result topic

**Found by.** An audit. This bug is open.

**How it shows.** A window in the year 9999 never expires, so the coordinators [keep extending](future-window-row-deleted.md#third-fix) the topic's `retention.ms`, and the status reports no problem.

**What was considered.** The audit proposed to reject times far beyond the record's Kafka timestamp. That was not built or tried. A limit above real bookings, which lie a year or more ahead, still lets one wrong time stop the
deletion for that long. A producer whose Kafka timestamps are wrong would also have all its events rejected. It would still remove the usual sentinels, such as the years 2099 and 9999.

**Test.** `FarFutureWindowTest`, which is expected to fail.
