# Encoding a checkpoint with many unconfirmed keys exhausted a small heap

**Found by.** CI.

**How it showed.** `SinkBacklogIT` failed in one of three runs. The surviving worker of 192 MiB exited in `Manifest.writeTo`, with 10 MB of
metadata.

**Cause.** The task's name, which a new check had appended to the manifest, doubled a buffer that the metadata had just filled. With the
copy into the object, encoding allocated four times the metadata.

**Fix.** The manifest is written directly into an array of the object's exact size.

**Test.** `CheckpointObjectTest`, and `SinkBacklogIT`.

**Cost.** The references to runs are encoded twice. The other copies of the metadata are still outside the memory budget.
