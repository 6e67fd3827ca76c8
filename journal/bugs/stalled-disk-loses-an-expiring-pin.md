# A stalled disk lost an expiring pin

**Found by** the tester of the core. Script: `e2e/bugs/source/stalled-disk-loses-an-expiring-pin.sh`.

One store of three has a disk whose writes stall, and a job has read the start of a file. Its snapshot nears the end of `kept_for`. In the 40 s before the site prunes it, the stores keep
92 of 240 MiB, and the job gets `EIO`. The store shows as `serving` throughout. If it is killed instead, the other two keep both copies in time. That breaks PIN1, DIR5, B9 and STORE16.

**Cause.** `Disk.label` in `internal/store/disk/keep.go` hangs in `writeFile` with `keepMu` held, so every later `Keep` there hangs too. The store answers pings, so
[the earlier fix](hung-store-loses-an-expiring-pin.md) in `placer.call` (`internal/store/evacuate.go`) doesn't apply, and each batch's new placer waits `keepTimeout`. See also [why nothing shows it](stalled-label-looks-well.md).

cbeea918 has it. The script also fails on ca881442, where the control was not run.

**Fixed.** [stalled-label-looks-well](stalled-label-looks-well.md) has the fix, its test and its cost.
