# On Kafka 4.0, a recreated result topic gets rows before its sink stops

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** A result topic is deleted and created again. For about 2 s the new topic gets correct rows of the keys that change, and then
the sink fails with that cause.

**Cause.** A write to Kafka 4.0 names the topic, and not its id.

**Why it is not fixed.** That broker cannot refuse the write. Checking the id before each commit would hide the rows from `read_committed`
consumers, but not from others. That was not built.

**Test.** There is none, because the tests' broker is Kafka 4.4, whose writes name the id.
