# Decoding records

## Problem

The whole engine should handle about a million events per core-second, and decoding alone took more than that budget.
Decoding is also part of the stored format (R1): a replay must accept and reject exactly the same records, whatever the
version of the JDK or of a library.

## Options

Thread CPU time per record, as the median of 15 passes over 100,000 generated records after 10 warm-up passes, in three
JVMs each. The machine was a shared 32-core Xeon under other load, so only the ratios mean much. *Main* is the Pollenfeed
event (155 bytes). *Wide* adds nested objects and arrays, and shuffles the fields (427 bytes).

| Decoder | Main, ns | Wide, ns | Allocated, bytes (main) |
| --- | --- | --- | --- |
| Jackson 2.23 with a separate UTF-8 pass and surrogate checks, plus evaluation (the first version) | 2571, 2647, 2656 | 4596, 5255, 5506 | 608 |
| Jackson 2.23 on bytes, `skipChildren`, none of those checks | 1398, 1464, 1501 | 2834, 2921, 2985 | 640 |
| fastjson2 2.0.66 `JSONReader`, name hashes, `skipValue` | 687, 702, 735 | 1467, 1497, 1513 | 417 |
| Own scanner | 425, 427, 442 | 1401, 1415, 1433 | 0 |
| + references stored only when they change | 386, 421, 456 | 1372, 1383, 1386 | 0 |
| + digits scanned and converted eight at a time (**adopted**) | 397, 409, 409 | 1275, 1323, 1324 | 0 |
| The same, plus evaluation of both views | 525, 531, 584 | 1537, 1546, 1580 | 0 |
| + text compared by its first eight bytes (dropped) | 531, 561, 642 | 1513, 1518, 1547 | 0 |

The own scanner is 3.6 times as fast as Jackson and 1.7 times as fast as fastjson2 on the main job. On wide records it
leads fastjson2 by only 13%. fastjson2 could not have been used as measured, though: in skipped values it accepted an
overlong UTF-8 sequence, a raw control character, `01` and `'x'`, so it would have needed a validating pass as well.

We expected the garbage collector's write barriers and the digit loops to be large costs. They gave about 3% and 4%, which
is near the noise. A profile of the main job is flat apart from the search for the end of a string (about 25%) and the
look-up of field names (about 15%). Later, each member of an object got a prediction of the bytes before its value,
such as `,"seller_id":`, which replaces both for names with two or three word comparisons. That took decoding and
evaluation of the main event from 355 to 284 ns. With a random field order it misses, and learns from one miss in eight.

`JsonScannerFuzzTest` compares the scanner with the Jackson version, which stays in the tests, for equal fields and equal
rejections. It surrounds each record with other bytes, because the scanner reads whole words past the record's end. One run of
5 million records found no difference.

## Cases that JSON leaves open

- **Duplicate fields.** The last one counts. Rejecting would drop valid JSON, and an independent count with a common parser
  would disagree.
- **Half a surrogate pair** in a declared column rejects the record. In a key it has no UTF-8 form, and a replacement
  character would merge different keys. At first the rule covered undeclared fields too. That dropped a valid JSON event
  whenever a producer truncated an emoji in a field that the job never reads.
- **Timestamps** have a fixed grammar, so that no change in the JDK's formatters can change a replay.

## Keys

One text column must be plain UTF-8 in a result topic, so NULL needs a value outside UTF-8, and is 0xFF. For several columns,
length prefixes would be shorter, but a JSON array is readable by any consumer, and its elements are copied into a row's
JSON without conversion.
