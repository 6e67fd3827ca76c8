# `umount -f` of a mount ended other users' jobs

Found by a tester of the software that farsnap builds on. Root forced one user's mount away, and another's job on the same pin got `ENOTCONN`. All uses of a pin on a
worker were copies of one FUSE mount, whose connection the kernel aborts when any copy is forced.

Each `mount` now has a view of its own, and jobs share one only with the same user's. `TestUsesOfOnePin` shows it. Views that an older agent shared stay so until they
end.

The cost is that those views don't share the kernel's cache. They still share the agent's.

Script: `e2e/bugs/mounts/forced-unmount-ends-others-jobs.sh`.
