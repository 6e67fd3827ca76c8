# A saved environment costs a job its pin

**Found by** a tester of the clients. A job ran `env -0 >FILE`, and submitted its successor with `--export-file=FILE --farsnap-pin=$FARSNAP_PIN`. The sweep ended the pin, and the successor failed. That breaks SLURM3 and SLURM8.

**Cause.** The file has the first job's `SLURM_FARSNAP_SEEN`, so `readSubmission` believes that the second names no pin. It would believe an old `SLURM_FARSNAP_PIN` there too.

**Script.** `e2e/bugs/slurm/saved-environment-costs-a-child-its-pin.sh`.

**Fix.** Only the controller's copy needs that variable. The plug-in sets it in `sbatch` alone, and takes it from each step's environment, so nobody can save it. Without it, the sweep believes no name in the file. The script is the test.

**Cost.** None. A file that was saved under an older plug-in still has the variable.
