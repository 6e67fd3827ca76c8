# A note erases the comments of a job's other components

**Found by** a tester of jobs, in [the fix for requeued jobs](reused-id-of-a-requeued-job.md). A heterogeneous job came from a login node without the plug-in, and its components had the comments `grant 17` and `grant 18`. Once it had started, both had `grant 17`.

**Promise.** farsnap only adds to an `AdminComment`.

**Cause.** `addComment` (`internal/worker/slurm/queue.go`) gives `scontrol update` the first component's plain id, which stands for all of them; `ID+0` would name it alone. The mark of a lost view takes the same way. d25255d writes no note.

**Fix.** It gives `ID+0`.

**Test.** `e2e/bugs/slurm/note-erases-a-components-comment.sh`.
