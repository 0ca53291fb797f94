# More clients lowered the rate of batch reads

**Found by.** An independent tester (a model).

**How it showed.** With 120 to 200 clients for each worker, batches of 10,000 keys fell to 11 to 36% of their best rate.

**Cause.** A batch was parsed before the limiter could refuse it. That made admitted reads older than 250 ms, so each new read evicted one whose
work was nearly done.

**Fix.** The limiter is asked before parsing, with the number of commas as the number of keys. A read may be evicted only once it has had no result
for 100 ms, and is not queued at an owner that answers other reads. Its age alone cannot show that: on a slow worker every read is old.

**Test.** `ReadLimiterTest` and `ReadRetryTest`.
