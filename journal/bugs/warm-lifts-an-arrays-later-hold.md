# A warm lifts an array's later hold

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** A user releases an array during its warm, sees the first task run, and holds the others. They run when the warm ends.
- **Promise.** `slurm.md`: the sweep "lifts the hold that it was submitted with, once".
- **Cause.** `withWaitingArrays` in `slurm/inputs.go` keeps the warm going, and `warm` lifts any hold of the user's, though the first has gone.
- **Test.** `e2e/bugs/layers/warm-lifts-an-arrays-later-hold.sh`.
- **Fix.** Slurm's schedulers set `LastSchedEval` only for a job that isn't held. If that of a held record is later than its submission, or it was requeued, no hold is lifted. A release that no scheduler saw, or within two seconds of the submission, leaves no such trace.
  `TestOnlyAHoldThatWasSubmittedIsLifted` shows it too.
- **Cost.** None.
