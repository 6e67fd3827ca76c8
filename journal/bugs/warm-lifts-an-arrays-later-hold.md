# A warm lifts an array's later hold

- **Found by** the tester of the fixes to layers and Slurm. It was never released.
- **How it shows.** A user releases an array during its warm, sees the first task run, and holds the others. They run when the warm ends.
- **Promise.** `slurm.md`: the sweep "lifts the hold that it was submitted with, once".
- **Cause.** `withWaitingArrays` in `slurm/inputs.go` keeps the warm going, and `warm` lifts any hold of the user's, though the first has gone.
- **Test.** `e2e/bugs/layers/warm-lifts-an-arrays-later-hold.sh`.

Open.
