# Sources and sinks sent an unresolved `client.id`

**Found by.** An independent tester (a model) gave the lead, and the developers (models) reproduced it.

**How it showed.** With `client.id=${env:NAME}`, brokers got that text as the client id of fetches and writes, so a quota for the intended id did not apply.

**Cause.** `ClientThread` read the value from the raw settings, and not from Kafka's resolved configuration.

**Fix.** It reads the resolved configuration, as it does for all other settings.

**Test.** `ClientThreadTest.resolvesAVariableInTheClientId`.

**Cost.** None.
