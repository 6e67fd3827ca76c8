# A new source for another subvolume took over unasked

Found by a tester of the source. Script: `e2e/bugs/sites/another-subvolume-takes-over-unasked.sh`.

A btrfs source was set up with a new `source.dir` and no holds, for another subvolume, but with the same `snapshots` directory. The site's new jobs got that subvolume's tree, though nobody
had run `takeover`. That breaks SRC7. A new subvolume under the old one's name does the same. d25255d refuses both, but it too goes on unasked if the first subvolume's holds are still there.

**The cause.** The tags of the source's own heads are kept on the holds' directory, and don't say which subvolume they are of (`internal/source/own.go`). `recognize` in
`internal/source/recover.go` accepts any of them.

**The fix.** On btrfs each tag is mixed with the subvolume's UUID. ZFS keeps them on the dataset itself. A subvolume that is replaced by a snapshot of itself has a new UUID, so if
`source.dir` and all holds go with it, it needs a takeover, as in d25255d. Holds that remain still vouch for the source that has them.

Test: `TestASourceForAnotherSubvolumeIsRefusedDespiteTheOldOnesTags`.
