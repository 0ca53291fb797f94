# More clients lowered the rate of batch reads

**Found by.** An independent tester (a model).

**How it showed.** With 120 to 200 clients for each worker, batches of 10,000 keys fell to 11 to 36% of their best rate.

**Cause.** A batch was parsed before the limiter could refuse it. That made admitted reads older than 250 ms, so each new read evicted one whose
work was nearly done.

**Fix.** The limiter is asked before parsing, with the number of commas as the number of keys. A read may be evicted only once it has had no result
for 100 ms, and is not queued at an owner that answers other reads. Its age alone cannot show that: on a slow worker every read is old.

**Test.** `ReadLimiterTest` and `ReadRetryTest`.

**Measurements.** Two workers of one core and 512 MiB had 500 clients each, which obeyed `Retry-After`. The runs alternated on a busy machine.

| | Thousands of rows/s | Of the same run's rate with 4 clients | Batches with unavailable keys |
| --- | --- | --- | --- |
| Before | 702, 510, 433 | 29, 30, 18% | 19, 40, 49% |
| After | 1,040, 1,088, 1,066 | 67, 54, 78% | 0 |

With 200 clients, one run each gave 72% before and 109% after. The target of 80% is missed at 500 clients. The likely cause, which was not profiled, is that
each worker still receives and copies 400 refused bodies of 100 KB a second.
