# A repeated flag is never dropped

**Problem.** pflag keeps the last value, so `--subtree a --subtree b` showed only `b` (`pins/second-subtree-drops-the-first`). The Slurm plug-in did the same.
Only `warm --from` had a check of its own.

**Rule.** `cmd/farsnap/repeat.go` wraps every flag that isn't a slice, so new flags are covered too. The same text twice is allowed, since it drops nothing.

Two places take the later value, and say so on stderr:

- `lab up`. Scripts give it defaults and override them, as the shared `up` function does. Refusing there would have failed their set-ups. Exempting only two flags would have been a case for those scripts alone.
- `sbatch`'s command line over `#SBATCH` lines, as with all of Slurm's options. SPANK doesn't say where an option came from, but getopt's pointer leads into `argv` only for the command line.

**Cost.** A wrapper that relied on the last value now fails with status 2. `doctor` can check only `plugstack.conf`.

**Test replaced.** The case `--from a --from b` left `TestNoListIsDroppedInSilence` with its mechanism. `TestNoRepeatedFlagIsDropped` and the unchanged `clients/second-list-replaces-the-first` cover it.

**Second reading.** The new test fails without the check, and `pins/second-subtree-drops-the-first` ends in BUG on c593eaaa. Nothing got looser.
