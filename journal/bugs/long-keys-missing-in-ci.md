# `LongKeysIT` failed in CI, and had been halved

**Found by.** CI.

**How it showed.** Some key did not have exactly one row after 120 s. Every count that the output shows is 0 or 1, so rows were missing and
none was seen repeated. An earlier failure had been answered by lowering the test from 20,000 keys to 10,000.

**Cause.** CI ran the tests on two JDKs, the mutations and the models on the same cores. On idle cores 20,000 keys are exact after 32 s, and
with a throttled worker after 132 to 262 s.

**Fix.** `.ci/run` runs those stages in turn. The test has its 20,000 keys again, and the same limit. It fails at once on a repeated row,
and otherwise names the number of keys that have one.

**Test.** `LongKeysIT`.

**Cost.** CI takes longer.
