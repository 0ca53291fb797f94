# A reused schema id made a job sum another field

**Found by.** An audit, and then an independent test.

**How it showed.** A replaced registry gave id 1 a schema with two fields exchanged. The sum was 20,000 in place of 20, and the job was `running`.

**Cause.** Nothing compared a stored schema with the registry.

**First fix.** An update to such a registry is refused, and sources compared the ids that they read every 5 s. Records between the change and the next check were still counted with the wrong fields.

**Fix.** A record waits for a comparison that began after it was written. [The design](../reused-schema-ids.md) has the options, and why a registry that the worker cannot reach remains.

**Test.** `AvroScheduleTest.idThatIsReusedJustAfterACheckStopsTheSourceBeforeItsRecord`, which was an expected failure, `SchemaIdChecksTest`, `WriterSchemaTest.encodingDependsOnlyOnWhatDecodingUses`, and `AvroIT`.

**Cost.** Live Avro records wait up to 250 ms and one or two answers of the registry. The registry gets up to four requests a second for each id that an event loop is reading, within [a limit](schema-id-checks-exhaust-a-quota.md).
