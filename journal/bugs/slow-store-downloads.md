# A restore repeats its downloads on a very slow store

**Open.** An independent tester (a model) found it. No fix was tried.

**How it showed:** At 1 MB/s, a worker that restored 101 MB had read 171 and 191 MB in two runs, and was still recovering. At 10 MB/s it read 106 MB.

**Cause, from the code:** A GET leaves the worker's window after 10 s although it still runs, so further ones join it. They share the link, exceed their timeout,
and start again. Keeping them in the window would let one task's hung GETs stop the other tasks' downloads. Downloads need a limit that follows their failures, as
[uploads](slow-store-uploads.md) have.

**Test:** `ConcurrentRestoreTest.slowDownloadsAdmitNoFurtherOnes` is expected to fail. `reproductions/core/slow-store-downloads` takes about four minutes, so CI does not run it.
