# A restore repeats its downloads on a very slow store

**Open.** An independent tester (a model) found it.

**How it showed:** At 1 MB/s, a worker that restored 101 MB had read 171 and 191 MB in two runs, and was still recovering. At 10 MB/s it read 106 MB.

**Cause, from the code:** A GET leaves the worker's window after 10 s although it still runs, so further ones join it. They share the link, exceed their timeout,
and start again. Keeping them in the window would let one task's hung GETs stop the other tasks' downloads. Downloads need a limit that follows their failures, as
[uploads](slow-store-uploads.md) have.

**A failed attempt:** A GET stayed in the window for 30 s, its task then yielded to the others, and timed-out ranges were repeated in turn. That made the unit test pass.
But the script's store still sent 140 and 150 MB for 100 and 109 MB of state, with 49 and 31 MB pending, so it was undone.

A log of the requests showed two further causes. The eight tasks load their checkpoints, of up to 8 MB, with whole GETs outside the window, and those failed 13 times after 25 s each.
And a range that `S3RangeReader` has given up is read again by the SDK, for 20 s after its caller has timed out and sent it once more.
A fix has to keep the bytes of a transfer that is advancing, by resuming it or by a timeout that follows its progress.

**Test:** `ConcurrentRestoreTest.slowDownloadsAdmitNoFurtherOnes` is expected to fail. `reproductions/core/slow-store-downloads` takes about four minutes, so CI does not run it.
