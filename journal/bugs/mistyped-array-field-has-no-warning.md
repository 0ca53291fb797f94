# A mistyped field of an array's element got no warning

**Found by.** An independent test.

**How it showed.** A source declared `qty` in the elements of an array whose records had `quantity`. The sum stayed 0, and `braid submit` printed no warning, as it does for other columns.

**Cause.** `SampleCheck` looked only at the source's own columns, and the array itself had matched.

**Fix.** `MatchedColumns` also decodes the sampled elements, at every level. An array without any element in the sample causes no warning.

**Test.** `SampleCheckTest.fieldThatNoElementHasIsNamed`.

**Cost.** A submission decodes its sample once more.
