# All releases upgrade whole

This is a guard, and no bug showed. `e2e/bugs/upgrade/all-releases-upgrade-whole.sh` makes sites with earlier releases, upgrades them by the changelog, and checks all that they stored.

It held on 33acbfdf from 84d9a039, ca881442, c593eaaa, d25255d and 0640bcf, with btrfs and `directory`. It has no ZFS, Slurm or second source machine.
