# A `chmod` in a job from before the upgrade undid a newer result

- **Found by** the tester of the operator's tools.
- **How it showed.** Both jobs succeeded, and `DIR` had the old contents again.
- **Cause.** A baseline of format 1 has no digests, so any new ctime counted as a write.
- **Fix.** Such a file is in doubt unless its modification time shows a write. It then replaces no other job's.
- **Test.** `TestAnEarlierReleasesLayerNeitherTakesNorLosesAResultInSilence` and `e2e/bugs/upgrade/running-jobs-chmod-undoes-a-newer-result.sh`.
- **Cost.** That job fails, and its layer stays unsaved.
