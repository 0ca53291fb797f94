# An evicted forwarded batch read got 503

**Found by.** The developers (models), from a lead.

**How it showed.** A coordinator answered an evicted batch with 503. At its timeout, the batch would have returned its available keys.

**Cause.** An eviction closes the connection to the worker, which has the partial result.

**Fix.** The coordinator repeats an evicted read of a batch or of windows with a timeout of zero.

**Test.** `ForwarderTest.readThatHasWaitedLongestGivesItsConnectionToANewOne`.

**Cost.** Up to 40 further connections from each coordinator to a worker.
