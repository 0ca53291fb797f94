# Authentication and encryption

## The problem

Any process that reached a node's ports could join the cluster, send it deltas, or cancel its jobs. The requirement was one
shared secret, and standard TLS. Certificates for 2,000 workers should need no further service.

## From one secret to TLS

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| TLS 1.3 with a pre-shared key | The JDK has no API for external keys, so its HTTP client could not use it. |
| Unverified TLS, then a proof of the secret | A protocol of our own, whose safety rests on channel binding. |
| One key pair, derived from the secret, on every node | HTTP clients need a certificate that names the host. |
| Certificates from the operator | Not one secret any more. It remains an option for the HTTP port. |
| **A certificate authority derived from the secret** | |

HKDF turns the secret into a P-256 key, and each node signs its own fresh key with it. From there on everything is ordinary
mutual TLS, and `curl --cacert` works. Rotation needs no negotiation: a node shows a certificate of its first secret, and
trusts all. The price is that a certificate lets anyone test guesses of the secret offline, hence the 32 characters. The JDK
can neither build a certificate nor compute a public key from a private one, so Bouncy Castle does (9 MB). Setting up takes
about 1 s of a node's start on a busy machine.

The expected key in `SecretsTest` comes from a separate Python implementation of the derivation.

## One HTTP port for nodes and clients

Nodes call each other's HTTP ports. A shared token for that would be sent to whichever certificate the operator has installed,
so nodes use mutual TLS there too. Asking every client for a certificate makes browsers prompt, so the server name in the
handshake selects the context. The JDK's client replaces that name with the URL's host unless the host is an IP address. Nodes
therefore resolve the host themselves.

## BoringSSL or the JDK

A handshake between two nodes, both ends on one thread, JDK 17, on a busy machine:

| | First | After 600 |
| --- | --- | --- |
| JDK | 184 ms | 8.8 ms |
| BoringSSL (Netty's `tcnative`) | 118 ms | 2.0 ms |

When 2,000 workers connect to a restarted coordinator, its half is about 9 s of CPU with the JDK, and 2 s with BoringSSL. A
connection that is not established within 2 s is dropped and dialed again, so this decided it. That storm was computed, not
run. The computation also runs off the event loops, which carry heartbeats.

For steady traffic I expected BoringSSL to win as clearly, and it did not. At 100,000 reads/s the engine used 6.93 cores with the
JDK and 6.86 with BoringSSL, both with a p99 of 11 ms. It only warmed up sooner: the first window's p99 was 62 ms against 10 ms.

## What encryption costs

All of these are single runs on a shared machine, on 8 cores. The idle machine was not available.

| | Plain | TLS |
| --- | --- | --- |
| Ingest of 500,000 events/s | 1.75 cores | 1.83 |
| The same, with 2 million keys/s in batches | 6.56 cores, p99 35 ms | 6.93, 35 ms |
| The same, with 200,000 single reads/s | 6.92 cores, p99 19 ms | 7.26, 39 ms |
| `throughput --events 20000000 --warm-runs 3`, last run | 581,000 events per CPU-second | 846,000 |

The last row shows only that the other work on the machine mattered more than TLS. Cores also understate the cost of reads,
because a busier loop handles more requests for each wake-up. In a profile at 100,000 reads/s, BoringSSL's read and write calls
took 8.6% of the engine's CPU. An earlier run with TLS reached only 120,000 reads/s, with the engine at 5.9 cores. It had four
driver threads instead of eight, and other tests ran beside it.

## Kafka credentials

Options in the job file were the obvious place, and the wrong one. The job's text is stored and shown, `sasl.jaas.config`
names a class to load, and `ssl.keystore.location` a file to read. Settings on the nodes are not enough either: a job whose
`bootstrap_servers` names the submitter's own host would be sent the SASL/PLAIN password. So each settings file lists its
bootstrap servers, and any other server gets a connection without credentials. `KafkaSettings` also discards the error of
Kafka's JAAS parser, which can quote the token at which it stopped.

## Web pages

The origin check covered only routes that change state. A page whose DNS name is pointed at 127.0.0.1 could still read every
row. Browsers cannot be told from proxies by their headers, so the check now covers reads too, at the cost of local proxies
that pass on a foreign `Host`.
