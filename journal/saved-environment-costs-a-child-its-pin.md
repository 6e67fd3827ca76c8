# A saved environment costs a job its pin

**Found by** a tester of the clients. A job ran `env -0 >FILE`, and submitted its successor with `--export-file=FILE --farsnap-pin=$FARSNAP_PIN`. The sweep ended the pin, and the successor failed. That breaks SLURM3 and SLURM8.

**Cause.** The file has the first job's `SLURM_FARSNAP_SEEN`, so `readSubmission` believes that the second names no pin. It would believe an old `SLURM_FARSNAP_PIN` there too.

**Script.** `e2e/bugs/slurm/saved-environment-costs-a-child-its-pin.sh`.

Open.
