# Showing that each rule is tested

## The problem

100,000 passing seeds say little if the simulation would also pass without a rule. The first
catalogue ([simulation](simulation.md)) had 37 mutations. It searched from seed 1 every time, took
about ten minutes, and so ran outside CI, where its quoted code would have gone stale unnoticed.

## Options

| Option | Verdict |
| --- | --- |
| A switch for each rule in production code | Rejected. It ships ways to lose data, and the code under test is no longer the product. |
| A general mutation tester | Not tried. Its thousands of operator changes do not correspond to rules. |
| Edited source in a class loader | Not tried. A mutant that loops or fills the heap cannot be stopped, and a loader has to load and compile every class again, as a new JVM does. |
| Edited source in a new JVM | Chosen. |

A hint names what caught a mutation last. Seeds make poor hints: after one merge of other work, most
had moved (from 9 to 81, from 41 to 6), and some mutations survived 100 seeds in one run after an
earlier one had caught them. So every mutation that seeds rarely find got a script. A catch counts
only if it is an assertion, and if the same seed or test passes without the mutation. Otherwise one
failing seed would "catch" everything.

## What survived

The catalogue grew to 68. These passed every script of that time and 100 to 300 seeds, or were caught
only by accident:

| Mutation | Why seeds miss it | Script |
| --- | --- | --- |
| One laggard paces the source | The slow worker paused for 2.9 s, so it counted as silent. | It pauses for 400 ms at a time. |
| Heads from before the fence | See below. | `RevocationScheduleTest` |
| Confirmation before the commit | The commit must fail, and the key must never change again. | `SinkScheduleTest` |
| Scan offsets not stored | It takes a sink restart, a checkpoint during the scan, and then an owner restart. | `SinkScheduleTest` |
| Pending rows are kept | It takes a sink that is busy with a second owner. Scripts had one owner for each sink. | `SinkScheduleTest` |
| No producer fencing | Only a coverage count noticed. No script had a late transaction. | `SinkScheduleTest` |
| Acknowledgement or deletion before confirmation | The window is one PUT long. | `ScriptedScheduleTest`, `LeaseScheduleTest` |
| A minority confirms, a restarted or replacing coordinator confirms at once, a revoked session is granted | The worker must stay ignorant of its revocation while coordinators change. | `RevocationScheduleTest` |

Two clauses on emit limits (at least the head, not from a fallback) got their scripts before their
searches had ended.

The script for a delayed old placement passed with its rule removed. It held the messages of one
coordinator, which was not the one that sent placements. It now holds the placement itself. My first
script for early deletion also passed without its rule. It used an aggregate task, whose older
checkpoints still hold referenced runs. It now uses a source.

## Redundant clauses

I expected heads from before the fence to break P2, and found no schedule in which they do. A source
serves one subscription for each receiver, and never returns to a lower id. So once the successor has
subscribed, its predecessor gets nothing more, and the first head already covers it. That is an
argument, not a model check. The nonce stays, and its script asserts the rule itself, as those for
the second listing and for R11's grant do.

Confirmations without a lease, and deleting objects newer than the confirmed checkpoint, survived all
scripts and 100 seeds. `docs/testing.md` gives the reasons why no schedule should exist. A sink that
subscribes before it initializes was "caught" by an index out of bounds, which shows nothing about
the rule, so I removed that entry.
