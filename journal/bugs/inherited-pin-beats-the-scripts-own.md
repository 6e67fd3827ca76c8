# An inherited pin beat the script's own

**Found by** a tester of Slurm and warming. A job on pin `old` submitted a script with `#SBATCH --farsnap-pin=new`, which ran on `old`. Unsetting `SLURM_FARSNAP_PIN` didn't help.

**Cause.** Slurm exports each SPANK option in a variable of its own, and replays it after the `#SBATCH` lines.

**Fix.** The plug-in removes those variables before Slurm reads them, so flags are inherited through `SLURM_FARSNAP_*` alone. `--export-file` drops those, so a script's step gets
them from the job's record. The plug-in must be built again.

**Test.** `TestJobsThatJobsSubmit`, and `e2e/bugs/slurm/inherited-pin-beats-the-scripts-own.sh`.
