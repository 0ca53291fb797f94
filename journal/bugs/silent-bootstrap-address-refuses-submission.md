# One silent bootstrap address failed most submissions

**Found by** an independent tester (a model).

**How it showed.** With two healthy brokers and one address that dropped packets, 8 of 12 submissions failed.
`reproductions/kafka/silent-bootstrap-address-refuses-submission` shows it on real processes.

**Cause.** Each admin client picked one address at random, and its connection timeout of 10 s was longer than the request's.

**Fix.** `AdminConnector` tries one more address every 200 ms, and starts with the one that answered last. The connection timeout starts at
1 s.

**Test.** `TopicAdministratorIT.everyRequestSucceedsAlthoughMostBootstrapServersAreSilent`.

**Cost.** Each admin session takes one more request.
