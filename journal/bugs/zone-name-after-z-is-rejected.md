# Times of a zone without an offset were rejected

**Found by.** An independent tester (a model) gave the lead, and the developers (models) reproduced it.

**How it showed.** `braid run` rejected `2027-01-06T12:00:00Z[Europe/London]`, which is how Java's `ZonedDateTime` writes a time there in winter.
The same producer's records were accepted in summer, when they have the offset `+01:00`.

**Cause.** After `Z`, the grammar allowed only the names of UTC and GMT.

**Fix.** `InputRules.V3` reads `Z[` as `+00[`. Views of language version 3 apply those rules to all records, in columns, casts and outputs.

**Test.** `StoredViewTest.onlyANewViewAcceptsAZoneNameAfterZ` and `outputOfANewViewAcceptsAZoneNameAfterZ`.

**Cost.** There is a new language version. A stored view goes on rejecting and reporting such records, as its release documented, since a replay must not
change (R1). A [rule switch](../input-rule-switch.md) could change that, but a source has only one, and nearly every stored job would have to wait for it.
