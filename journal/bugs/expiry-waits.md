# Expiry waits for a silent or old partition, and for a download

**Found by.** The developers (models).

**How it showed.** Nothing expires after a burst that leaves a partition empty, while one partition has mostly old timestamps, or until a
restarted owner has downloaded its state. An owner that crashes during an added sink's fill serves no sealed window until the fill ends.

**Cause.** Each wait protects against a loss. An empty or old partition looks exactly like that of a producer that is behind in a replay. A
restored run can still prove corrupt, and the fallback would then precede the horizon. An owner that has crashed cannot know which sealed
windows its predecessor has declared expired.

**Fix.** None. Expiry by elapsed time [lost 30 of 70 events](../silent-input.md), and any rule that ends the first two waits expires events
that arrive in order. The other two need a change to R13, which was not attempted. If an owner expired windows during its download, a corrupt
segment would leave only checkpoints from before the horizon. The task would have to return expired windows or stop, where it now falls back.

**Why the first two waits must stay.** Take two inputs that are equal up to now. In one the partition stays empty or old, and in the other its producer next writes
the old window's events in order, which the manual promises to count. No rule can tell them apart, so a rule that ever expires the window in the first loses
events in the second. While the whole input is silent, the state does not grow either.

**Test.** `InputProgressScheduleTest.windowsExpireAlthoughAPartitionIsEmptyOrOld` is expected to fail.

**Cost.** Windows stay for longer than their retention. No row is wrong.
