# The warm-up of an upgraded job with expiring windows never ends

An owner of windows from a release without checkpoint records stops if neither a checkpoint, a
record nor a group offset shows that it is new
([deletion-at-upgrade-goes-unnoticed.md](deletion-at-upgrade-goes-unnoticed.md)). The warm-up's copy
of such a job starts in epoch 2 with none of the three, so its owners stopped and its first round
never ended.

The copy's placement now records that no window has expired, which holds for a new copy.
`WarmUpJobTest.recoversTheOwnersOfExpiringWindows` fails without that. The test existed before the
stop was added, and the full build found the failure.
