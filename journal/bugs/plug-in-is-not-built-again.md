# The manual's command doesn't build the plug-in again

Found by a tester of the operator's tools. The script is `e2e/bugs/slurm/plug-in-is-not-built-again.sh`. Lines are those of d25255d.

**How it showed.** The plug-in was built against an earlier Slurm's headers. After Slurm's upgrade, the `make` of `docs/slurm.md` says that it "is up to date" and exits with 0. `sbatch` then refuses
the plug-in as incompatible, and the manual says that `slurmd` won't start. It showed 2 of 2; the control, which deletes the plug-in first, passed. The earlier headers were made by changing the version's number.

The changelog's step 3 did nothing in the same way, once, where the new `farsnap.c` was older than the installed plug-in: `--farsnap-subtree` stayed unknown.

**The promise.** SLURM13, and step 2 of the set-up in `docs/slurm.md`: "Build it again for each major release of Slurm".

**The cause.** `deploy/slurm/Makefile:6` makes the plug-in depend only on `farsnap.c`. Adding the headers wouldn't be enough, since a package keeps its files' old times.

**The fix.** The target is `.PHONY`, so `make` always builds it, which takes a second. The script is its test.
