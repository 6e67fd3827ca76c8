# One unreadable directory keeps a snapshot from being adopted

A tester of the source's answers left it as a lead. Script: `e2e/bugs/remaining/unreadable-directory-stops-the-walk.sh`.

The `directory` driver's walk ends at a directory or inode that is damaged, or that the source may not open. `status` names it, and jobs keep the last snapshot. A fix might show it as a directory in which every call gives `EIO`,
as the `zfs` driver shows an unreadable child. That wasn't tried: the snapshot's UUID has a digest of the walk, so a directory that reads again later would keep it from being held again.

Open.
