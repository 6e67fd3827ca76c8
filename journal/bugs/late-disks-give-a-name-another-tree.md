# Late disks give a pin's name another tree

Found by a tester of the operator's tools. The script is `e2e/bugs/recovery/late-disks-give-a-name-another-tree.sh`. Lines are those of d25255d.

**How it showed.** Three nodes with both roles start three seconds before the disks of `node.dir` are mounted. They found the site anew below the mount points, and serve on
once those are covered. A job that asks for the live pin `train` gets a new pin on a newer tree. After a restart on the right disks, which were whole all along, `pins` lists two
live pins named `train`, and the name leads to the newer for good. The older lapses, with whatever was evacuated for it. It showed 2 of 2; the control, with the disks mounted first, passed.

With only the stores late, an evacuated pin gave `EIO` until they were restarted, while `status` said that all was well. That was seen once.

The unit now waits for `remote-fs.target` and `zfs.target`. A local disk with `nofail`, one that fails to mount, and other supervisors still lead here.

**The promise.** PIN1 and TREE3. `docs/failures.md` also says that where a lost pin's name was given to another snapshot, the older pin keeps it.

**The cause.** `internal/base/dirlock/dirlock.go:16` makes a missing directory, and nothing checks later that the path still leads to the locked one. So the nodes write
`witness.json` by its path, onto the real disks. `internal/meta/control/restore.go:112` then puts the newer pin back and gives it the name, though the older is live and was never ended.
A fix might exit when `node.dir/lock` is no longer the file that was locked, and let a store's pin take a live pin's name only if it `succeeds` that one. Nodes that are all empty
could also hold back the names that the source's ledger lists.

**The fix.** A node exits once `node.dir/lock` is no longer the file that it locked. Empty nodes under a name that the source knows grant nothing for five seconds, and
a store's pin takes a live pin's name only if it succeeded that one. The tests are `dirlock.TestADaemonNoticesThatItsDirectoryWasReplaced` and
`control.TestAnotherSetUpsPinGivesWay`.

If the disks come later still, the empty nodes take the names that the source lists for ended, so a job gets an error and no second tree
(`control.TestWithEveryDiskLostALivePinsNameGivesNoSecondTree`).
