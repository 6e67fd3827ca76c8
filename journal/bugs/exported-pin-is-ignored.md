# A pin that is given with `--export` is silently ignored

**Found by** a tester, as a lead, and shown by the workers' fixer. `sbatch --export=ALL,SLURM_FARSNAP_PIN=old` completed on the newest tree.

**Cause.** The plug-in set that variable to nothing in `sbatch`, to show the sweep that the job named no pin. Slurm lets the submitter's environment beat `--export`, so the step never saw the name.

**Fix.** The plug-in sets `SLURM_FARSNAP_SEEN` for the sweep instead. The step now sees the name, and is refused like any other that asks for a pin that isn't its job's. The name can't be obeyed, since no hook sees `--export` at submission.

**Test.** `TestAnExportedPinIsNotIgnored`.
