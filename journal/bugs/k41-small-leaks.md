# Two small leaks at the source

Both are parts of K41, found in [a soak](../levelling-off.md) and by [reading the kernel](../upstream-check.md).

| Leak | Fix | Test |
|---|---|---|
| `ancestors-1` grew by 16 bytes a snapshot for good | All but its last 2²² entries become a hole, so it takes at most 64 MiB. That is forty years at the default interval; a destination restored from before then needs `takeover` | `source.TestOnlySoManyAncestorsAreKept` |
| On an older kernel, a btrfs quota group stayed if the source stopped between a release and the clean-up | Each release is noted in an xattr first, so the next run knows that the group was its own. It spares an id that a subvolume has again | `btrfs.TestAReleaseLeavesNoQuotaGroup` |

The second was run only on a kernel that removes the group itself, where the test shows just that the note is kept and cleared.
