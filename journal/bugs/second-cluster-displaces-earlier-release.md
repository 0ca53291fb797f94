# A second cluster takes the storage of a running earlier release

**Found by:** The developers (models).

**How it showed:** Both clusters kept publishing.

**Cause:** An earlier release cannot read the [challenge](../second-cluster.md), so it looked dead. To the earlier release, the
unreadable state looked like a store outage.

**Fix:** If the state has an earlier format, a new coordinator writes nothing for 3 s, and connects to the coordinators that it
would challenge. It exits if one of them sends an earlier release's handshake that names the same store. A rolling upgrade keeps
each address, so it does not wait.

**Test:** `UpgradeIT` and `TransportTest.peerOfAnEarlierReleaseIsReportedAndGetsNoPacket`.

**Cost:** A cluster that is upgraded onto new addresses starts 3 s later.

**What remains:** The check needs a common network, cluster secret and spelling of the URI, and the handshake of release 0.1 names
no store. An idle earlier release writes nothing to the store, so the store cannot show that it runs.
`reproductions/upgrade/second-cluster-displaces-earlier-release` shows that with another spelling, and is expected to fail.
