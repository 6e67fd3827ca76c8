# A restart hid a restored directory

- **Found by** a second reading of the fix of [nodes-restored-directory-loses](nodes-restored-directory-loses.md).
- **How it showed.** A script moves a saved directory or file away, another node writes that path, and the script moves it back. The script's agent is restarted before its next copy, and `DIR` keeps the other's file.
- **Cause.** Only the witness knew of the rename, and it was in memory.
- **Fix.** The witness logs renames in the layer's directory, and the next one starts with them. Each counts from its time until the restart, or until the entry's ctime if that is earlier. Renames that [no agent hears](dead-agent-misses-a-restored-directory.md) are still missed.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/restart-hides-a-restored-directory.sh`. `TestRandomRenamesLinksAndChmodsAreLikeAPlainDirectory`, with a restart added after half of the scripts, gave no wrong result in 120 seeds.
- **Cost.** An optional file, which grows by 32 bytes with each rename since the last copy. It is [rewritten](many-renames-hide-a-restored-directory.md) at 64 KiB plus 32 bytes for each name, so it has 13 MB at most. A job fails as unordered if its directory came back before another node's write there, and changed again between that write and the restart.
