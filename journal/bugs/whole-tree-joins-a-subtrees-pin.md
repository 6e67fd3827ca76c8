# A job that asks for the whole tree joins a subtree's pin

**Found by** a tester of the clients. With `--farsnap-subtree=/data` and a pin of one directory, the job ran and saw only that. With `/data/` it was refused. That breaks PIN5 and SLURM5.

**Cause.** `withinTree` turns the top into an empty subtree, which means that none was given.

**Script.** `e2e/bugs/slurm/whole-tree-joins-a-subtrees-pin.sh`.

**Fix.** The top becomes `/`. The test is `slurm.TestTheTopOfTheTreeIsASubtreeThatWasAskedFor`.

**Cost.** None.
