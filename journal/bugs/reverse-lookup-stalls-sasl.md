# A reverse lookup stalled all SASL connections

**Found by.** An independent tester (a model).

**How it showed.** A job reached its SASL broker by IP address. After the name server went silent and the broker restarted, no event was
published for 90 s. With TLS, some handshakes also failed, because they verified the certificate against a reverse name that another connection had cached.

**Cause.** Kafka's SASL channel asks each connection's address for its host name. For a literal, that is a reverse lookup of 10 s on the one
client thread.

**Fix.** `AddressResolver` gives each address the configured host as its name. Kerberos needs the real name, so for it the resolver's own
thread does the lookup.

**Failed attempt.** The script still failed after the fix, because its broker shared the silent name server, and a broker looks up its own
address too. The broker now has a hosts file. With that, the script fails without the fix and passes with it.

**Test.** `AddressResolverTest`, and `reverse-lookup-stalls-sasl` and `sasl-tls-refuses-ip-address` in `reproductions/connectors`.

**Cost.** None.
