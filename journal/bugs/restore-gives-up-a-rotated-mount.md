# A restore gives up a rotated mount

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/restore-gives-up-a-rotated-mount.sh`.

`source.dir` and the second place were restored together. A pinned snapshot that neither had on record had been mounted under another name since, and its job got `EIO`.

**Cause.** [The search among rotated names](old-state-releases-a-rotated-name.md) left out mounts.

**Fix.** It walks those too.

**Test.** `TestARotatedMountIsFoundThoughNoRecordHasIt`.

**Cost.** A needed snapshot that is on no record may cost a walk of each mounted one.
