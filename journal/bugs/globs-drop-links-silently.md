# Globs dropped links in silence

**Found by** a tester of Slurm and warming. `warm 'DIR/**'` left out 20 absolute links that it couldn't follow, and counted none.

**Cause.** Any dead end below a glob was passed over.

**Fix.** A link's dead end has a type of its own, and is counted in `unfollowed_links` wherever a glob passes over it. The warning names `--source-path`. It cost nothing.

**Test.** `TestWarmNeverTakesOnePathForAnother`, and `e2e/bugs/slurm/globs-drop-links-silently.sh`.
