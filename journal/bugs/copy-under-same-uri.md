# A copy under the same URI writes to the original's result topics

**Found by:** The developers (models).

**How it showed:** Rows lowered their key's version, for example from 250 to 52 (`reproductions/known/copy-under-same-uri`).

**Cause:** A topic's owner was identified only by the store's URI.

**Fix:** Each sink has a [claim](../copied-stores.md#claims) in Kafka, which a cluster with mostly new coordinators verifies
before it writes.

**Test:** `ClaimProtocolTest`, `SameUriCopyIT` and `UpgradeIT`.

**Cost:** Sinks start about 7 s later after most coordinators were replaced.

**What remains:** Claims cannot tell the clone of a running virtual machine from its original, since both have the same identity
tokens. An earlier release holds no claim, so it is not excluded if it is down while its copy writes the first rows. The sinks'
mutual fencing stops one side in both cases.
