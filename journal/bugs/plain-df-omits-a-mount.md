# Plain `df` omitted a mount

Part of [K39](k39.md), and a limit that the manual stated. Script: `mounts/plain-df-omits-a-mount.sh`.

**Cause.** Of the mounts of one device, GNU `df` lists the first. A later one wins only with a shorter mount point and a root that is no longer. The agent's master came first, and had the shortest root.

**Fix.** A `mount` is a view of its own, so its master is needed only to end it. Once the copy is attached, `mounts.MakeWay` replaces the master with a mount of an empty directory, `anchor`, which is later and has a longer root than `top`.
Unmounting the master was rejected, as it is how the agent ends a view whose copy has been moved or lazily unmounted. **Test:** `TestPlainDfListsAMount`, for root and for an ordinary user.

**Cost.** One more helper process for each `mount`. The master of a `run` must stay, since more jobs may share it, so inside a job `df` may still need `-a` or the path.

A tester once saw plain `df` omit 8 of 25 mounts. That didn't repeat with 25 mounts that were made in turn and at once, on several pins and a subtree.
