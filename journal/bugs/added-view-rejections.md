# rejected_count omitted the rejections of added views

**Found by.** The developers (models).

**How it showed.** An added view rejected 200 of 1,000 records, and the job's `rejected_count` was 0.

**Cause.** The total left out the sources of added views.

**Fix.** Those sources also count which of their records the earlier views reject, and the total [counts each record
once](../input-rules-version-2.md#decisions).

**Test.** `EarlierGroupsTest` and `RejectionHistoryTest`.

**Cost.** An added view's source evaluates the earlier views on each record that it rejects.

## After an upgrade

A checkpoint before version 4 has no count of shared records, so all its records are restored as shared. After an upgrade from release 0.3.0, a job
therefore reported 30 of its 230 rejected records (`reproductions/upgrade/upgrade-omits-added-view-rejections`).

**An undone fix.** In each partition, a group shared at most as many records as the earlier groups had counted. That made this total exact, but caused a regression:
a new record that only an earlier view rejected was taken for a shared one. An independent tester (a model) saw the total stay at 200 through 150 new rejections.

That bound is removed, so every new record raises the total by one. The old bug is the lesser one. It omits a constant number of old records, which the earlier release's
total omitted too, whereas the regression hid records that views were losing now.

**Test.** `RejectionLedgerTest.eachNewRecordRaisesTheCountByOneAfterAnUpgrade`, and the script with `--new-rejections`.

**Cost.** The total is 30 of 230 again, and falls once in a job that has run with the bound. `view_rejections` and `added_views` have those records.

## What remains

The total omits the records that only added views rejected before checkpoint version 4.

An earlier checkpoint has only its counts and its last 20 rejections, and those can be equal for different overlaps. So no exact fix is possible once Kafka
has deleted that input.

No formula over the stored counts keeps both properties. A new shared record must add as much as one that only the earlier views reject. So raising an
added source's count and shared count together must add nothing, and its old records are stored in just that way. Two designs with a new checkpoint version were not built:

- Each source stores its count at the upgrade. Their checkpoints are at different offsets, so shared records between those would count twice, in jobs that are exact today.
- The earlier source counts the records that no added view rejects. It would have to run the added views' expressions and functions, whose faults would then reach the earlier views.

## An unknown count is null

The true total cannot be derived, but a wrong one need not be reported. A source now also counts its *uncertain* records, which it takes as shared without knowing. While any exist,
`rejected_count` is null, and the former total is `rejected_count_lower_bound`. `unmatched_count` had the same fault, and has the same fix. These records are uncertain:

- All of a checkpoint before version 4.
- All of a checkpoint of versions 4 to 6 whose group precedes release 0.4.0, or follows a group that has had a rule switch. Those releases stored their guesses as facts, so only the plan shows them.
- A record that the two rules of an earlier group's pending switch treat differently. Waiting for that switch would be exact, but would stop the added views while the earlier views' source is down (P3).

**Test.** `RejectionLedgerTest`, `RejectionHistoryTest`, `EarlierGroupsTest.recordThatAPendingSwitchDecidesIsUncertain` and the script.

**Cost.** The second case also makes some totals null that were exact.
