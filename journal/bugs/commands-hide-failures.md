# Commands hid a failed write and a malformed key

**Found by.** An independent tester (a model).

**How it showed.** `braid get`, `status` and `tasks` exited with 0 although their output went to a full disk. `--json-keys '"a","b"'` read only the first key.
A table showed the decimal `0.00000000` as `0E-8`.

**Cause.** A `PrintWriter` throws no exception, and only `run` and `export` checked theirs. By default, Jackson ignores text after a value, and
its text of a decimal is that of `BigDecimal.toString`.

**Fix.** `Braid.executeCommand` checks the writer after every successful command. A key with trailing text is refused, and tables show plain decimals.

**Test.** Three cases of `BraidTest`, and `reproductions/connectors/commands-hide-failures`.

**Cost.** A command whose reader closes the pipe early exits with 1.
