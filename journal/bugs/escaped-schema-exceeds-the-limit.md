# A schema within the documented limit was refused

**Found by.** An independent test.

**How it showed.** A partition waited for good for a schema of 940 KB.

**Cause.** The limit of 1 MiB was applied to the response, in which each quote is escaped.

**Fix.** A response may have 4 MiB, and so may all references of a schema together. The schema's own limit is unchanged.

**Test.** `RegistryClientTest.limitAppliesToTheSchemaWithoutItsEscapes`.

**Cost.** None.
