# A reused schema id made a job sum another field

**Found by.** An audit, and then an independent test.

**How it showed.** A replaced registry gave id 1 a schema with two fields exchanged. The sum was 20,000 in place of 20, and the job was `running`.

**Cause.** Nothing compared a stored schema with the registry.

**Fix.** An update to such a registry is refused, and sources compare the ids that they read. [The design](../reused-schema-ids.md) has the options, and the interval that remains.

**Test.** `AvroScheduleTest.reusedIdStopsTheSourceBeforeItsRecord` with a mutation, `WriterSchemaTest.encodingDependsOnlyOnWhatDecodingUses`, and `AvroIT`.

**Cost.** One request every 5 s for each id that an event loop is reading, and one round trip before the first record after a pause of 7 s.
