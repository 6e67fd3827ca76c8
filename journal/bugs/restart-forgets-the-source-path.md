# A restart forgot the source's path

**Found by** a tester of Slurm and warming. After a catalog node restarted with the link cut, `estimate` said that nothing was missing behind absolute links to cold files.

**Cause.** The path came from the source's last report, kept in memory, and no answer passed for "the source doesn't know".

**Fix.** A catalog node keeps it in `tree-path.json`, a new state file. A node that has never heard says so, and the verb then fails after ten seconds with the advice to give `--source-path`.
A slow answer is waited for.

**Test.** `TestWarmNeverTakesOnePathForAnother`, and `e2e/bugs/slurm/restart-forgets-the-source-path.sh`.
