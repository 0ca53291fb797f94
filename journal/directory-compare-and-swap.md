# Compare-and-swap in a directory

## The problem

Coordinators change the cluster's state by compare-and-swap, and a local cluster keeps that state in
a directory. Coordinators get paused and killed. One that stops in the middle of a write must not
block the others, and must not overwrite their work when it wakes.

## Options

The first three were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| A file lock around read, compare and rename | A kill releases the lock, but SIGSTOP does not. One paused coordinator would stop every recovery. |
| A lock with a timeout | The paused holder wakes and renames over its successor's write. |
| One file for each version, created with `link` | Old versions must be deleted, and then a paused writer can create a deleted name again. Readers must list, and a listing that overlaps a creation and a deletion can miss both. |
| Staged files that competitors delete | Chosen. |

A writer creates a temporary file, deletes all other temporary files of that object, reads the
object, and renames its file over it. `rename` fails if its source is gone, so deleting a file
fences its writer, however long that one sleeps. `StagedFile` has the argument. Objects stay plain
files, and the next writer removes what a killed one left.

The price is that two writers can abort each other. They retry with a random back-off, up to 20
times, and a writer whose tag is already stale returns before it aborts anyone.

## Checks

Three processes that each add 100 to a counter reach 300, and four threads that each add 50 reach
200. With the deletion of competitors removed, the same tests ended at 271 and 174.

A deletion does not take part. Fencing it would need a rename into a directory that competitors
remove, and nothing deletes an object while it is being swapped.

## Absence

A task that lists no checkpoint starts from the beginning, so "no such object" must be true. The
root is never created, and it is checked before and after a failed lookup. An outage could still
begin and end between those two checks, so absence counts only when it is seen twice. An unmounted
volume leaves an empty directory at the same path, so a process also remembers the root's inode. A
process that starts while the volume is unmounted cannot tell.
