# A job that was cancelled across an upgrade kept the old rules

**Found by.** An independent tester (a model).

**How it showed.** The job resumed after 50,000 further records, and rejected all of them under the old rules.

**Cause.** Only a running source proposed a switch.

**Fix.** The coordinators propose the switches of a fully stopped job from Kafka's end offsets (`CancelledJobSwitches`). A resumption raises
the sources' epochs, which voids a proposal that is not stored yet.

**Test.** `RuleSwitchScheduleTest.cancelledJobSwitchesAtTheEndOffsetOfTheUpgrade`.

**Cost.** Each coordinator has one more thread.
