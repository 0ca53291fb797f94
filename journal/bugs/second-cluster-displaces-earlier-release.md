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

## What remains

The check needs a common network and cluster secret, and the earlier release's path must lead to the store on the new coordinator's machine.
The script with `--other-secret` is expected to fail.

Without a common network, no fix is possible. An idle earlier release writes nothing to the store, so it looks like one that was stopped for an upgrade onto new machines.
A failed TLS handshake at a stored address names no store either, so refusing on that would stop every trial on a copy with its own secret.

## Why no check can close it

Take two histories. In the first, an earlier release is stopped, and the upgrade starts on new machines. In the second, it runs without input, and the new machines cannot connect to it.
No earlier release records its stop, locks anything in the store or writes while idle. So both histories leave the same objects, and every request of the new cluster gets the same answer.
The first is the documented upgrade, which must proceed, so the second does too. Nor can the new cluster stop the old one: it takes a state in a later format for a store outage, and keeps granting.

Demanding `braid cluster fence` in both histories would be safe, but it would stall every upgrade on new machines until an operator repeats what the upgrade's first step has done.
So this is an assumption in `docs/promises.md`. It ends with the first upgrade, because a state with directory ids [needs evidence](../coordinator-replacement.md#a-timeout-is-no-proof).
