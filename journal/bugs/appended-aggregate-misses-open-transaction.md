# An appended aggregate omitted open transactions

**Found by.** An independent test of appended aggregates.

**How it showed.** A transaction of 500 records was committed after the update had returned. The old column counted them, and the new one never did.

**Cause.** The source proposed the partition's end, which lies beyond an open transaction. The rule was copied from the switch of input rules, which promises nothing about acknowledgements.

**Fix.** It proposes the last stable offset. No epoch can have read beyond that either, which is all that the model of the switch needs: its end offset is the end of what can be read.

**Test.** `AppendScheduleTest.transactionThatCommitsAfterTheUpdateIsCounted`.
