# A truncation that Kafka had reverted needed two accepted losses

**Found by:** A reviewer (a model), in a script that had been changed to permit the second repair.

**How it showed:** An unclean election stopped a source, and a second one restored its records. `braid repair` still demanded `--accept-loss`,
and the source then failed again and needed another, although nothing was lost.

**Cause:** The repair relied on the diagnosis from the time of the failure.

**Fix:** The repair asks Kafka where the leader epoch of the source's last record ends now. If the partition has that record again, the source
only restarts, and repeats its own checks.

**Test:** `reproductions/operator/reverted-truncation-counts-twice`, which permits one repair and no gap.

**Cost:** The repair of a truncation opens one more Kafka client for each such source.
