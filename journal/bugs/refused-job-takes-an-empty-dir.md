# A refused job takes an empty `DIR`

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** Two users may write an empty directory. One's Slurm job gives it as `DIR`, and is refused before it has a view. The other's job is then refused with "permission denied".
- **Cause.** `leaveMark` in `slurm/place.go` makes `.farsnap-layer`, with mode 700, before the job has its view.
- **Test.** `e2e/bugs/layers/refused-job-takes-an-empty-dir.sh`.

Open.
