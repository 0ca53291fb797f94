# Time zones

Sellers ask for their own days, but a replay must give the same result on any JDK (R1). The options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| The worker's JDK | An update of its zone database would move published events to another day. |
| A database inside Braid's release | Each release would have to keep every earlier database. |
| The rules in the view's plan | Chosen. A literal stores one zone, and a column all of them, in about 35 KB. An update or a resumption compiles the view with its stored rules. |

Each occurrence in a plan has its own copy, so the copies count toward the limit on a view's size. One table for each job would be smaller, but views
that were created on different JDKs share an `ExpressionProgram` under `strict_types`.

Braid has one timestamp type, so it cannot convert a local time back, as PostgreSQL's second `AT TIME ZONE` does. It refuses that form rather than shift twice.
A local time in a window with a retention is refused too: records from eastern zones would expire the current windows of western ones.
