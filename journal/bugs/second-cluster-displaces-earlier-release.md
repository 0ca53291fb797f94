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

## Another path to the same store

The check compared the URIs as text, so a symbolic link defeated it. It now ignores the scheme's letter case, and asks the file system whether
both paths are one directory (`ControlScopes`). Refusing every earlier release at a stored address was rejected, because a trial upgrade on a
copy of the store finds its original there.

**Test:** `ControlScopesTest`, `UpgradeIT`, and `reproductions/upgrade/second-cluster-displaces-earlier-release`.

**Cost:** A coordinator that is not yet ready makes two `stat` calls for each such handshake, outside its event loop.

This page used to say that the handshake of release 0.1 names no store. That was wrong, and the script's `--first-release` shows that it is protected.

## The fence

That check needs a common network and cluster secret, and the earlier release's path must lead to the store on the new coordinator's machine.

Without those, take two histories. In the first, an earlier release is stopped, and the upgrade starts on new machines. In the second, it runs without input, and the new machines cannot connect to it.
No earlier release records its stop, locks anything in the store or writes while idle. So both histories leave the same objects, and every request of the new cluster gets the same answer.

This page used to conclude that no fix exists, because the first history must proceed. That was wrong: waiting for an operator is safe in both.

**Fix:** A coordinator record without a directory id is no [evidence](../coordinator-replacement.md#a-timeout-is-no-proof). The new cluster's tasks wait for
`braid cluster fence`, and write nothing meanwhile. A restart with the same kernel token, as in an upgrade in place, is no takeover and does not wait.

**Test:** `TakeoverTest.replacementsOfAnEarlierReleaseWaitForTheFence`, and the script with `--other-secret`.

**Cost:** One command in the first upgrade on new machines, in new pods, or after a reboot. The second cluster still writes a state that the earlier release
cannot read, which that treats as an outage of the store: it keeps publishing, and recovers no task until it is upgraded.
