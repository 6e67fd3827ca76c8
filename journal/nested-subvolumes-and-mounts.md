# Nested subvolumes and mounts give errors

**Problem.** A snapshot has an empty directory where the live tree has a nested subvolume, and the hidden directory where it has a mount.
`source/nested-subvolume-shows-as-empty` showed `find` seeing 5 of 10 files, and exiting with 0.

**Rule.** Such a directory is a *gap*. It has the xattr `farsnap.unreadable=nested`, and catalog nodes refuse to list it. Drivers only say where the gaps are.
`source/gaps.go` applies the exclusions and sets the marks.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who marks | The source. Each diff judges again every directory that is or was a gap, since a mount, a rename above and a new config change no inode. That also mends catalogs of c593eaaa, without a scan | Each driver: three copies of the logic. A full scan when the config changes: every file would cross again |
| What a mount hides | It stays in the catalog, and nodes refuse it | Deleting it: an unmount would need a scan of that subtree, which the btrfs diff can't do, and any user could cause one |
| Where nodes check | For the directories that a request names, cached by snapshot. A page leaves gaps out of the directories that a walk enters | A look at each listed directory, which would undo the sharing of pages between snapshots |
| Finding a btrfs mount point | A look-up in the live B-tree. It sees under the mount, and calls no user's file system | `open_tree`, which refuses unbindable mounts. The path in the snapshot, which a rename since makes wrong |
| `warm` | It passes over a gap, counts it and exits with 0. Naming one is an error | Failing, as for a damaged directory: one user's subvolume would stop others' warms |
| A followed site with no new snapshot | The `directory` driver adopts the last again, once for each change of release or setting, and only if no later number was given | Deciding that in the driver, as I first did: with an old `source.dir` it could give an old tree a new number |

The rejected ones were reasoned about, not built, except the last.

## Costs

`BenchmarkList`, in CPU ns an entry, three alternating runs on a shared machine. The difference is within the noise. It has large requests; small ones pay one more `Stat` for each directory and snapshot, which I didn't measure.

| | c593eaaa | Now |
|---|---|---|
| names, cached | 28.9–29.5 | 26.1–31.8 |
| names, cold | 710–777 | 667–821 |
| attributes, cached | 34.6–40.4 | 38.7–39.3 |
| attributes, cold | 853–1,160 | 944–1,008 |

Each diff does a little work for each gap, excluded or not, so that cost follows their number and not the change. A gap is a problem in `status`, which any user can thus raise.

## Found on the way

- A user's FUSE mount refuses root or hangs, so the `directory` walk no longer asks one anything. A `statx` with an empty mask needs no server.
- Excluding only `.snapshots` itself broke `drivers/catalog-copy-lands-in-the-tree`, whose block snapshots are mounted below it. All below the folders of snapshots is excluded now, and the script is unchanged.

## Left

Mounts count as they are at adoption, not when the site took the snapshot. With `follow` on btrfs or ZFS, a change waits for the site's next snapshot.

## Tests replaced

| Test | Why |
|---|---|
| `source-answers/bind-mount-is-not-empty` | It wanted no names, and now wants `EIO` |
| `TestNestedSubvolumesAreDistinctEmptyDirectories` | Renamed. It wants `EIO`, and still distinct numbers |
| `TestNestedSubvolumesHaveInodeNumbersOf32Bits` | It lists `.snapshots`, which is excluded, in place of `a` |
| `TestMountPointsAreEmptyAndNamed`, btrfs's `TestNestedSubvolumes` | The note is gone, so they ask for the gaps |
| `TestReportsNameNothingInAnotherUsersDirectory` | It looks for the problem's words in place of the note's |
| `upgrade/site-upgrades-whole` | It wanted one snapshot on disk for each hold. The old head and its second adoption now share one, and the count is still exact |

## Second reading

The replaced tests are as strict as before, and each still reaches its trigger. The two scripts on `gaps.bash` and `source/nested-subvolume-shows-as-empty` end in BUG on c593eaaa.
Subtrees at or below a gap, writable layers, look-ahead, and mount points with a newline and bad UTF-8 all behaved. Two wrong answers were left, and `gaps.bash` now has both.

| Found | Fix | Rejected |
|---|---|---|
| Jobs read the file under a mount on a single file, while `doctor` said that they would get an error | Any file can be a gap. Its lookup fails, and a listing gives the kernel no attributes for it | Failing its reads: the usual mount point is an empty file, which the kernel never reads. Showing it as a directory: the catalog would lose what an unmount must bring back |
| With the subvolume also mounted elsewhere, as is usual on btrfs, a mount below that path showed as empty | Every mount of the whole tree counts, as it does for the ways | Counting mounts of parts of it too: any sandbox made of a subdirectory would give errors |

The mark is on the inode, so a covered file's other names fail too.

`echo dir/*/*` leaves a gap's files out, and the job exits with 0. Counting that as a failed read would let one user's subvolume in a shared directory kill the others' jobs, so the manual only stated it at first.
That was reversed: any failed lookup or listing now counts (`source-answers/glob-skips-a-nested-subvolume`). Whoever may write where a job walks can already spoil its result, and a job that doesn't enter the gap goes on.
A user's subvolume raises a problem in `status`. That is true, and the remedy works, so it stays.

## Other mounts on ZFS, and borrowed names

The `zfs` driver now looks below every mount of the top dataset. `TestMountsBelowEveryMountOfTheTopAreForeign` failed before that.

A user's subvolume named `.farsnap-x` or `.snap` showed as empty. Both scripts on `gaps.bash` ended in BUG for that.

| Option | Result |
|---|---|
| Exclude only this source's own directory | Another source's holds would give errors, and a source for each subvolume is the manual's remedy |
| **The trusted xattr that every btrfs source puts on its directory, and root's or the source's ownership of the names at the top** | Chosen. Snapper requires that ownership too. A look that fails leaves the gap an error |

Where the `directory` driver doesn't know the live tree, it has only stand-ins, which have neither mark nor owner. The names at the top then count only if nobody else may write there. Deeper ones need `exclude_nested`.

The new step also showed that `doctor` walked the match that sorts last, which for snapper is 9 and not 10. It now uses the driver's order.
