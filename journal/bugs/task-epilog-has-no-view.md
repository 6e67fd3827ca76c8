# A task's epilog had no view

**Found by** a tester of Slurm and warming. `--task-epilog` saw what the node has at the tree's path, such as an operator's mount of another snapshot.

**Cause.** `slurmstepd` left the view's namespace before forking the tasks, never came back, and forks the epilog.

**Fix.** It returns once the tasks are forked. It cost nothing.

**Test.** `TestEachStartIsJudgedAnew`, and `e2e/bugs/slurm/task-epilog-has-no-view.sh`.
