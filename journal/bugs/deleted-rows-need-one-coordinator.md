# Deleted result rows were written again only if one coordinator saw the cause

**Found by.** The developers (models), by reading the code.

**How it showed.** Rows that a topic's retention had deleted stayed missing unless one coordinator process saw both the wrong settings and
their correction.

**Cause.** The only evidence was that coordinator's memory of the settings.

**Fix.** The job stores each partition's log start offset as of the last rewrite, and every coordinator compares Kafka's with it every 30 s.

**Test.** `RepairIT.deletedResultRowsAreWrittenAgainWithoutARepair`, in which the settings are never wrong, and
`ResultTopicSettingsIT.deletedRecordsAreFoundUnlessTheyHadExpiredOrWereChecked`.

**Cost.** A partition that retention has emptied restarts its sink once, even if all its rows had expired.
