# The original takes back a topic to which its copy has just written

**Found by:** The developers (models).

**How it showed:** `SameUriCopyIT` failed. The copy acquired a claim, wrote rows and was killed about a second later. The original then
acquired the next generation, where it should have failed.

**Cause:** Sinks started once the claim was stored, but the coordinators registered its holder id only in their next round. Other
clusters skip a generation without a holder.

**Fix:** A sink task registers a missing holder id before it initializes its producer.

**Test:** `ClaimHolderIT`.

**Cost:** After an acquisition, two more lookups in each initialization of a producer.
