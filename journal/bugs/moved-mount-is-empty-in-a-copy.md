# A moved mount is empty in a copy

**Found by** the tester of the fixes to nested mounts. Script: `e2e/bugs/source/moved-mount-is-empty-in-a-copy.sh`. It came with [an earlier fix](rename-hides-a-plain-folder-for-one-snapshot.md).

The source has seen a new nested mount. The site copies the tree into its hidden folder, and before the source's next look the mount moves to another directory of the same last name.
Jobs see an empty directory where it was, and exit with 0.

**Cause.** That fix takes a ctime after the last look for proof that no mount covered the directory. In a copy, each ctime is the time of copying.

**Fix.** That one was undone, and never released. The script is the test.

**Cost.** The error that it had removed is back.
