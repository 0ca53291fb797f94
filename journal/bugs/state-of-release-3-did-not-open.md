# State of release 0.3.0 did not open

**Found by.** The developers (models).

**How it showed.** A comparison of the codecs with those of da05373 showed it, before any release had the bug.

**Cause.** Markers, settled ranges, topic claims, lost result rows, shared rejection counts and the stamps of single owners were added under
format version 3, because that version was taken for unreleased. A reader then expected those fields in state that lacks them.

**Fix.** The cluster state, the checkpoint metadata and the wire formats are at version 4. Each of those fields has a cautious default for
version 3: all earlier input is marked, no range is settled, and one forgotten stamp applies to all owners.

**Test.** `StoredFormats3And4IT` resumes a cluster directory that da05373 wrote. `UpgradeIT` starts from da05373 on JDK 17, and from f62751a on
JDK 25.

**Cost.** One byte in the checkpoint of a partial task.
