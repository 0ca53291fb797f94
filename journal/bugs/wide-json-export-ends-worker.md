# An export of rows with many text outputs ended the worker

**Found by.** An independent tester (a model).

**How it showed.** One export of a view with 168 outputs from one text of 4 KB exhausted a heap of 512 MiB.

**Cause.** An owner limits a page by its stored bytes, and `ExportPage` checked the size of the JSON only between pages.

**Fix.** A reply also ends inside an owner's page, at the next hash after 2 MiB.

**Test.** `ExportPageTest`, and `reproductions/core/wide-json-read-heap`.

**Cost.** The next request reads the rest of that page again.
