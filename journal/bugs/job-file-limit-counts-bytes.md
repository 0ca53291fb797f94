# Commands refused a job file below the documented limit

**Found by.** An independent tester (a model).

**How it showed.** A file of under 1,048,576 characters was refused if its UTF-8 had more bytes than that.

**Cause.** `TextFiles` applied the same number to bytes.

**Fix.** It reads up to 4 MiB, and the compiler applies the limit on characters.

**Test.** `BraidTest.fileWithTheMostCharactersOfAJobIsRead`.

**Cost.** None.
