# The SQL parser

## Problem

A job file mixes standard queries with `CREATE SOURCE` and `CREATE SINK`, which no library's stock grammar has. Every
mistake needs a line and a column, no clause may be ignored, and `braid run` pays the parser's start-up on every call.

## Options

One `SELECT` like the main job's, parsed once in a fresh JVM, three runs each:

| | JSqlParser 5.4 | Calcite 1.42 |
| --- | --- | --- |
| First parse | 180, 183, 188 ms | 332, 348, 356 ms |
| Class path | one jar of 2 MB | 46 jars, about 28 MB |
| Refused as column names, of 14 tried | none | `value`, `year`, `day`, `count`, `timestamp`, `date`, `system`, `position`, `result`, `language` |

Events often have fields called `value` or `timestamp`, so JSqlParser won on all three. Its price is that only some nodes
have a position. The others take their parent's.

## How it is used

JSqlParser covers many dialects, and its trees carry modifiers that are easy to overlook. Walking a parsed statement and
testing for each known one would silently ignore whatever the next release adds. So the statements and clauses are read
from the library's tokens, and only expressions go to its grammar. A token that no rule consumes is an error. Calls and
column references are checked token by token for the same reason.

Parameters are filled in inside string tokens, after lexing. Replacing them in the text would allow injection, and would
move the positions in error messages.

## What probing the library showed

| Finding | Measure |
| --- | --- |
| Two empty lines are a statement separator, even inside an expression. | That token is dropped. |
| `'\''x'` is cut after the backslash. | Backslashes are hidden from the lexer and restored. |
| `a // x` starts a comment. | Refused. |
| `a = PRIOR b` is an ordinary `EqualsTo`, and `a[1]` an ordinary `Column`. | Refused. |
| After `Expression()`, `getToken(1)` sometimes returned a token that was already consumed. | A new parser for each expression. |
| A syntax error inside nested conditions took 2 ms at 8 levels and 20 ms at 12. | At most 16 levels. |

Two of our guesses were wrong. The constructor that takes a token manager leaves the parser without settings, and it fails
with a `NullPointerException`. And the parser drops the parentheses in `SUM((n))`, which the token check first refused.

## Checks

Generated queries give the same rows as H2 (`GeneratedQueryTest`), with operators left unparenthesized so that precedence
is compared too. In a one-off run, 7,106 copies of `examples/rides.sql` with one to three tokens inserted or deleted gave
only plans and errors with a position. The only single insertion that left the plan unchanged turned `0` into `-0`.
