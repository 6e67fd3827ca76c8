# A job's second `chmod` was lost

- **Found by** the tester of the fixes to layers.
- **How it showed.** On a directory that two nodes had made, 700 and then 775 gave 700.
- **Cause.** The job's own first `chmod` passed for the other node's choice.
- **Fix.** A style's mark says whether it was set whole.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/jobs-second-chmod-is-lost.sh`.
- **Cost.** None.
