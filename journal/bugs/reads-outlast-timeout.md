# Reads through a busy worker outlasted their timeout

**Found by.** The developers (models), as the cost of [an earlier fix](read-times-out-in-own-inbox.md).

**How it showed.** A read of a silent owner took about four times the delay of its event loop's inbox, whatever its `timeout_ms`. A page of an export
got 503 while its reply waited in that inbox.

**Cause.** The start of a read, its queries and its replies shared one queue with all deltas. A read could only wait for that backlog, or miss its reply.

**Fix.** Each event loop has a priority inbox for reads and exports, with its own phase before each step. A packet that has both kinds of message enters both
inboxes, and each delivers its own kind, so the other messages keep their order. P2 needs only that a reply is computed after its read began, under the lease.

**Test.** `TaskLoopsTest`.

**Cost.** The receiving thread scans each packet's headers once more. A mixed packet counts twice toward the `packets` area until its reads are delivered.
A read can still exceed its timeout by a few iterations of its loop. The simulation keeps a single inbox.
