# `--farsnap-max-age` on a later component is ignored

**Found by** a tester of the clients. `sbatch -n1 : -n1 --farsnap-max-age=1s job.sh` ran both components on an older snapshot, without a word.

**Promise.** The flag fails a job whose snapshot is too old when it starts. The manual asks only for `--farsnap-pin` to be on the first component.

**Cause.** The script starts with the first component's record, which lacks the flag, and ties the job. The destination checks no tied job (`internal/meta/control/pins.go:154`), and the node checks only scripts (`internal/worker/slurm/attach.go:175`).
The plug-in refused components that differed only for the pin. A `--farsnap-subtree` on a later component of an `srun` likewise gets through, and the first component's tasks then fail.

**Fix.** The plug-in refuses a later component that differs in any of the three.

**Cost.** Such a submission fails, and says which flag to move.

**Test.** The case "a heterogeneous job names one pin" in `slurm/onepin_test.go`, and `e2e/bugs/slurm/max-age-skips-later-components.sh`.
