# The units could start before their file systems

**Found by** a tester who read the units; it wasn't run, as no test here boots systemd. After a reboot the source could start before its NFS, iSCSI or ZFS mounts.

**Cause.** The units were ordered only after the network.

**Fix.** All three come after `remote-fs.target` and `zfs.target`. A unit can't name the config's paths, so a mount outside those targets can still come late:
the source takes that for doubt, and waits. The cost is a later start at boot. `scripts/check-package` has systemd verify the units.
