# The scans of a ranking delayed its job in a flash sale

This is fixed for a ranking that nobody reads, and open for one that is being read.

**Found by.** An independent test, after [its first find](ranking-backlog-exhausts-heap.md) was fixed.

**How it showed.** Two workers of 256 MiB had 20 million rows, and got 500,000 events a second for 75 s. With a ranking that nobody read, the job fell over 100 s behind.

**Cause.** In a profile, the scans took 61% of an event loop's samples. The bitmap of changed hashes was full, so each pass decoded all rows. Once an owner was about 3 s behind, the
source's buffer had dropped its input. The backfill then decoded each record again, which the saturated cores could not afford until the input ended.

**Fix.** While any owner of the job on a loop applies input that is over 2 s old, scans take an eighth of that loop, and those of unread rankings wait. After an overflow, unread scans take 1/32 of the loop.

Each row is one run on four cores of a busy machine, so only the large differences count.

| Version | Highest age of `complete_through` |
| --- | --- |
| Without the ranking | 1.7 s |
| Before | 144 s |
| Only the late owner's scans yield | 69 s |
| All scans of the job on that loop yield | 83 s |
| The pass after an overflow also takes 1/32 | 55 s |
| So does the first scan, once there is an overflow | 1.5 s |
| The same, with a read of the ranking every 2 s | 58 s |

Yielding to late input was not enough, because the buffer had lost the input by then.

**Test.** `RankingLimitsTest.scansYieldToLateInput` and `passAfterAnOverflowIsSlowUntilTheRankingIsRead`.

**Cost.** After a burst, the first reader can get an older list, with its true `ranked_through`. A ranking catches up more slowly while its job is behind.

**Not fixed.** A ranking that is being read still takes half of the loop until the input is late. A fixed lower share would freeze rankings that idle cores could keep current. The fix to try
paces scans by the loop's idle time. `RankingLimitsTest.scansOfAReadRankingYieldBeforeTheInputIsLate` is expected to fail.
