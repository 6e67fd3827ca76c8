# A new store with a bad entry of `dirs` rechecks

**Found** after [the fix for late disks](late-disk-skips-the-recheck.md). A new store showed as `rechecking` for as long as one entry was mistyped.

**Cause.** A disk that it couldn't see might have had an earlier release's blocks, so all were due.

**Fix.** A new store notes the dirs that it found empty. All blocks become due as soon as any other comes with blocks.

**Tests.** `TestANewStoreRechecksOnlyIfALateDiskHasBlocks`, and the script.

**Cost.** A field of `recheck.json`.
