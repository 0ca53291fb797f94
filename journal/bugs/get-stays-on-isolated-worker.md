# `braid get` stayed on a worker that was cut off

**Found by:** An independent tester (a model).

**How it showed:** The first of its URLs was a worker that was cut off from the cluster. The command reported all keys as unavailable, although the other URLs served them.

**Cause:** Such a worker never learns of its revocation, and answers a batch with 200 and unavailable keys. The command probed `/healthz`, and moved on only after a 503.

**Fix:** Every command probes `/readyz`, and tries the nodes that are not ready after all others. Answering 503 instead would have changed the HTTP interface.

**Test:** `BraidClientTest.requestGoesToAReadyNodeFirst`, and `reproductions/faults/get-stays-on-isolated-worker`.

**Cost:** A node that is not ready gets a second probe, and each silent node in the list delays its request by 1 s.
