# A hold command's child stopped replication

Found by a tester of the source's answers. The child kept the command's output open, and Go's `ErrWaitDelay` was taken for a failure. Only the exit status counts now, and the output is drained for as long as it is open.

Test: `directory.TestACommandMayLeaveAChildRunning`.

Script: `e2e/bugs/source-answers/hold-commands-child-stops-replication.sh`.
