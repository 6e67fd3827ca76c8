# A chroot hides nested mounts

**Found by** a reading of the design.

In a chroot, nested mounts would have shown as empty directories. It was shown only on a made-up table.

**Cause.** The table lacks the mount that the chroot is in, and that was taken for no mounts at all.

**Fix.** That mount is added to the table.

**Test.** `TestMountsAreFoundInAChroot`.
