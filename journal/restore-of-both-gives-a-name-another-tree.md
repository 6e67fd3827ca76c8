# A restore of both sites gives a live pin's name another tree

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/restore-of-both-gives-a-name-another-tree.sh`.

One night's backups of `source.dir` and of three nodes with both roles are put back. A job that began after them is between two steps, and its worker stays up. The next step gets a newer tree under
the same name, with no message. If the source is only restarted, the step is refused. At d25255d the script gets no further than the restore, after which no job starts.

**Promise.** All workers of a job see one tree, and an ended name gives an error. For this fault, failures.md says only that pins come back or end.

**Cause.** The names that [the source knows](restore-gives-a-live-name-another-tree.md) are only in its ledger, in `source.dir`. What it keeps beside the holds (`mark` in `internal/source/own.go`) has its numbers, but no names.
An agent hands back only the pins that it has a view of.

Open.
