# Independent tests on real processes

A tester (a model) that wrote none of the code ran these tests. Each recorded what clients sent and got, and compared that with its own computation.
All processes shared four cores, so nothing here measures P3.

## Findings

| Finding | How it showed | Cause |
| --- | --- | --- |
| `known/broker-restored-from-copy` | The broker's whole directory returned to an older copy. Rows counted 2,200 of 3,200 acknowledged events, and the job was `running`, although its backups covered the lost records. | Every check compares an offset and a leader epoch. The restored controller issued epoch 2 at offset 500 a second time. |
| `known/view-without-sink-goes-back` | All 20 keys of a view without a sink fell from version 100 to about 52, before the sink of another view reported the loss. | `LostInputBarrier` waited only for the owner's own sinks. [Fixed](input-truncation.md#evidence-in-another-owners-topic). |
| `known/distributed-view-false-loss` | After a restart of the broker and the workers without any loss, the sink of a view with `DISTRIBUTED BY` reported lost input, and the job stopped for good. Both random runs that killed a broker beside such a sink met it. | `VersionCheck` looked up record keys without the header that such a view's keys have, so every row seemed absent. No test had combined the two features. The fix restores the header, and `InputTruncationIT` tests it. |
