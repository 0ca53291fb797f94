# A new job omitted acknowledged records without naming them

**Found by.** The simulation, once a seed whose repairs are refused continued with `--from`.

**How it showed.** Kafka returns to an older copy, and writes new records at the lost offsets. A job that starts from the stopped one lacked the new records
before the old read position. Its losses named only records that Kafka had lost, so the operator accepted less than was omitted. `complete_through` passed those events.

**Cause.** The planner knew that the start of such a loss is unknown, and reported it as `diverged` without a range. The bases are past the replacements, so those cannot be counted either.
A skip named them, but a start did not. Likewise, the text of a deletion that spanned a truncation named only the records of the earlier log.

**Fix.** The loss now has the range from 0 to the offset at which the job resumes, and both texts name the replacements.

**Cost.** None. The same records count as before.

**Test.** `RestoredKafkaScheduleTest.newJobNamesTheReplacementsThatItOmits`.
