# `braid run` exhausted its heap with wide rows

**Found by.** An independent tester (a model).

**How it showed.** With 168 outputs and a slow reader, a file of 1 MB exhausted 256 MiB.

**Cause.** `RowPrinter` kept 64 slices of 512 formatted rows, whatever their size.

**Fix.** A pending slice holds at most 192 KiB and one row.

**Test.** `RowPrinterIT`, and `reproductions/sql/run-wide-rows-heap`.

**Cost.** Wide rows are mostly formatted on one core.
