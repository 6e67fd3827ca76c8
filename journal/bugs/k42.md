# K42: a store that ended with no line in its log

**Found by** a tester of restores, once in 11 random runs. A tester of the core then lost three daemons in the same way, and a test of Slurm's was killed likewise.

**Cause.** Not in farsnap, as far as can be shown. The scripts' clean-up killed each id that it had started, if that was still its child. For an id that `ps` doesn't list, the
comparison itself failed, and the kill went ahead. `ps` doesn't list threads, ids wrap at 32,768, and a signal to a thread's id ends its process. So one script's clean-up could kill any Go
process on the machine. The first sighting can't be traced to this, but its run used the same clean-up.

**Fix.** `e2e/bugs/lib.sh` kills only an id that `ps` shows to be its child. No limit, timing or workload changed.
