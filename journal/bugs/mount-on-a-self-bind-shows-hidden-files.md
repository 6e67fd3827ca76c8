# A mount on a self-bind shows hidden files

**Found by** the tester of mounts. Script: `e2e/bugs/source/mount-on-a-self-bind-shows-hidden-files.sh`.

A directory was bound onto itself, and a file system mounted on that. A job read the file underneath.

**Cause.** `MountsOn` skipped a mount at its host's own path, also where the host was such a bind.

**Fix.** It skips only those at the path of the first host. All three drivers use it.

**Test.** `TestAMountOnADirectoryThatIsBoundOntoItselfHidesIt`.
