# A worker that had yet to learn of a rescale refused a valid cursor

**Found by** an independent test.

**Symptom.** After a pause of 300 ms, a worker answered 400 to another worker's cursor, and accepted it a moment later. Clients take 400 as final.

**Cause.** The parallelism was only hashed into the cursor's view id, so a later one looked like an invalid value.

**Fix.** The cursor of a rescaled job ends with its parallelism. A worker answers 503 if that is above its own and fits the view id. Cursors without the field stay valid.

**Test.** `ExportPageTest.cursorFromALaterRescaleGets503AndOneFromAnEarlierGets400`.

**Cost.** Such a cursor has eight more characters.
