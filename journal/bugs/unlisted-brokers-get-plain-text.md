# A different spelling of the brokers connected without TLS

**Found by.** The developers (models).

**How it showed.** A job whose `bootstrap_servers` differed from the entry in the credentials connected in plain text, without a message.

**Cause.** `KafkaSettings.select` falls back to plain text, so that no job can have credentials sent to a host of its choice.

**Fix.** A cluster that has any settings refuses a submission or an update with a new address that none lists, before it connects.

**Test.** `SecuredKafkaIT.serverThatNoSettingsListGetsNoConnection`, which replaces a test that expected a connection without credentials.

**Cost.** Brokers without TLS need a file of one line in such a cluster. A stored job keeps its address, so that an upgrade stops none.
