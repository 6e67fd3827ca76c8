# A damaged label is never mended

A tester of the core found it with `e2e/record`, seed 95104, which flipped bits on a store and later killed it. Script: `e2e/bugs/stores/damaged-label-is-never-mended.sh`.

A label's file is damaged, and the store is killed before its index has flushed its copy. Unless the other store happens to make the very same label again, the file stays for ever, even after its pin has ended.
At each start `status` then reports new damage, with "run `farsnap verify`, and replace the disk if this recurs". `verify` calls the store sound, and the problem recurs at the next start.
No data was lost. It breaks `true-status`, and has the operator replace a disk for one old bit. d25255d has it too.

**The cause.** `indexLabelFiles` counted the damage and left the file. No claim listed it, so no release removed it.

**Fix.** A store that starts deletes such a file, and counts the damage once. The store with the other copy labels those blocks again. Test: `disk.TestALabelThatNothingCanRestoreIsDamageOnlyOnce`.

`verify` still reads only frames. A damaged label that the index has is restored at the next start.
