# A lookup took the schema of another context

**Found by.** An independent test, as a lead. The source of Confluent's registry confirmed it.

**How it showed.** Only on a stub. A topic whose subjects are in a context of their own would be decoded with the schema that its id has in the default context.

**Cause.** The request had no `subject`. With one, the registry finds the context in which that subject has the id.

**Fix.** A lookup names `TOPIC-value`, and is repeated without it after a 404 or 403. A reference takes the context of the schema that has it. If two topics of a job disagree on an id, the check for [reused ids](../reused-schema-ids.md) stops one source.

**Test.** `RegistryClientTest.subjectOfTheTopicSelectsTheContext`. It has not been run against Confluent's server.

**Cost.** A second request for an id that the topic's subject lacks.
