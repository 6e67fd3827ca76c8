# A later component's `#SBATCH --farsnap-pin` is ignored

**Found by** a tester of the clients. A heterogeneous job's script named pin `one` for its first component and `two` for its second. It was accepted, and the second read the tree of `one` without a word. The same flags on the command line are refused.

**Promise.** Components that name different pins are refused.

**Cause.** `submit_flags` (`deploy/slurm/farsnap.c`) sees the first component's value both times. Slurm keeps a parsed flag in `_SLURM_SPANK_OPTION_farsnap_farsnap_pin`, and seems to replay that after the next component's `#SBATCH` lines.
`forget_replayed_flags` runs only once, before the first. The subtree and the age take the same path.

**Fix.** The plug-in also forgets the replayed flags whenever it takes one. Doing so after each component failed, since `sbatch` sets them again after that hook.

**Tests.** `TestNoStepChoosesItsTree`, and `e2e/bugs/mounts/later-components-pin-is-ignored.sh`. d25255d has the bug too.
