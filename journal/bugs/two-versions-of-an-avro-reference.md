# References to two versions of one type stopped a partition

**Found by.** An independent test.

**How it showed.** The partition waited for good with `Can't redefine`, although the registry had accepted the schema.

**Cause.** `RegistryClient` skipped a reference only if it had seen its subject and version. Confluent's serializers keep the first reference of each name.

**Fix.** The first reference of a name counts, depth first.

**Test.** `RegistryClientTest.firstReferenceToANameCounts`.

**Cost.** None.
