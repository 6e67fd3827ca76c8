# An upgraded job's restored copy loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A Slurm job runs through the upgrade from ca881442, and a step replaces a kept file with `cp -p`. A job that ends earlier wins that file.
- **Cause.** With a baseline of format 1 that write is in doubt, and a job's end repeats only sure changes.
- **Fix.** The baseline remembers a write that was saved in doubt. If another job replaces it unseen, the next copy fails.
- **Test.** `TestAnEarlierReleasesLayerNeitherTakesNorLosesAResultInSilence` and `e2e/bugs/layers/upgraded-jobs-restored-copy-loses.sh`.
- **Cost.** That job fails, and its layer stays unsaved.
