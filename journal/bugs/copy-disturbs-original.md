# A cluster on a copy of the store stalls the original's tasks

**Found by:** An independent tester (a model).

**How it showed:** The original stopped counting some events for good, and stayed `running`
(`reproductions/known/copy-disturbs-original`).

**Cause:** The copy has the original's cluster id and worker addresses. Until it had revoked all those workers, its new epochs
subscribed to the original's senders, which then ignored their own receivers as outdated.

**Fix:** The handshake of task traffic names the store's URI. For a copy under the same URI, a worker also drops the packets of
any peer that has no session in its own cluster state.

**Test:** `TransportTest.packetsAreDroppedUntilTheOwnerAcceptsTheirSender`. Only the script covers the whole path.

**Cost:** One set lookup for each packet. A new worker's first packets are dropped by a peer that has not yet received its
session, and are sent again.
