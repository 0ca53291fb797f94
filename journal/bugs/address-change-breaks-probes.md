# Workers do not probe Kafka's new address

**Found by:** An independent tester (a model).

**How it showed:** After an update of `bootstrap_servers`, workers without a source reported Kafka as silent. A real cut then
looked like an outage, and its source did not move (`reproductions/history/address-change-breaks-probes`).

**Cause:** A probe needs a client, which the warm-up creates. The warm-up ran once for each job and sink count.

**Fix:** It runs once for each job and list of Kafka addresses.

**Test:** `BrokerProbeIT`.

**Cost:** None.
