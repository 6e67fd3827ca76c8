# An old copy that was put back undid a deletion

**Found by** a tester of the drivers' fixes. Copy `2` lacked a file at the top that copy `1` had. Copy `1` was then restored from an archive, under its own name, and was published. `status` had no problem. d25255d has it too.

**Promise.** B2, TREE4, DIR1.

**Cause.** A copy with a lower number counts as older only if its newest mtime is before the last one's `Kept` (`internal/source/driver/directory/age.go:111`). That leaves out the top, whose mtime is the only sign of a deletion or rename there.

**Test.** `e2e/bugs/drivers/restored-copy-undoes-a-deletion.sh`.

**Fix.** The top's mtime counts if it is from before the copying began. Test: `directory.TestARestoredCopyUndoesNoDeletion`.
