# Another Kafka cluster at a bootstrap address failed tasks, and repairs counted events twice

**Found by** an independent tester (a model).

**How it showed.** A former address in `bootstrap_servers` served another cluster. A restart of the only broker failed the tasks with "was
deleted" or "was recreated". The advised repairs followed the other topic and then returned, and a key with 110 events reached 210.
`reproductions/reports/foreign-broker-false-deletion` and `reproductions/leads/foreign-topic-repair-counts-twice` show it.

**Cause.** Workers and coordinators believed whichever broker answered. A job stored neither the id of its Kafka cluster nor the topics that
it had left.

**Fix.** A job stores the cluster id with each topic, and `ResultTopicMonitor` adds it to jobs of earlier releases. Until then a worker
takes it from the first broker that confirms the topic's id. A broker of another cluster counts as unreachable, for metadata, settings,
coordinators, probes and all admin requests about a stored job. Only a response that names its cluster can deny a topic. Two clusters can
have the same id, so a job also stores its former input topics, and a repair refuses to return to one.

**Test.** `MisleadingBrokerTest`, `InputTopicTest` and `TopicAdministratorIT.anotherKafkaClusterIsAReplacementOnlyIfItHasAllBootstrapServers`.

**Cost.** Queries that any broker can answer take a second request, in parallel. At first this fix also prevented any repair after a
[rebuild of the Kafka cluster](rebuilt-kafka-cluster.md).
