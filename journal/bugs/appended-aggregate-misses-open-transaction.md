# An appended aggregate omitted open transactions

**Found by.** An independent test of appended aggregates.

**How it showed.** A transaction of 500 records was committed after the update had returned. The old column counted them, and the new one never did.

**Cause.** The source proposed the partition's end, which lies beyond an open transaction. The rule was copied from the switch of input rules, which promises nothing about acknowledgements.

**Fix.** The source sends its proposal only once the last stable offset has reached it. So the update returns after those transactions have ended. The offset itself is chosen as before, and the model of the switch already lets a proposal be delayed.

The first fix proposed the last stable offset. That gave the new plan to acknowledged records behind the open transaction, and a new `NOT NULL` column would have rejected them in every view.

**Cost.** A hanging transaction delays the update until its timeout.

**Test.** `AppendScheduleTest.aggregatesStartOnlyAfterATransactionThatTheyOmit`.
