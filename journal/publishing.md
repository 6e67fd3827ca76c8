# The directory driver is told what is whole, and what is newer

Replaces the inference of wholeness in [directory-driver](directory-driver.md), and that of age in [going-backwards](going-backwards.md).

## The problem

The driver took a copy for whole if its times, or inotify, showed that a rename came last. It took a match for newer by its newest ctime, its mtimes, its birth and the numbers in its name.
Three scripts showed a half-made copy published, and four a whole one refused. No reading of times could mend `failed-copy-and-a-removed-lock`, whose times are those of a rename.
And with no hold command, the default, ordinary pruning gave a running job `EIO` with no warning.

## Where the seal goes

Only the last was built. The others fell on paper.

| Option | Verdict |
|---|---|
| A file in the copy | `cp -a` carries it into the next, half-made copy. A user can plant one in the live tree. It shows in views |
| An xattr on the top | `user.*` is copied and planted likewise. `trusted.*` needs root and doesn't cross NFS. A read-only mount takes neither |
| A call to the source | Fails while the source is down, needs its keys on the publishing machine, and is lost with `source.dir` |
| One list for the folder | Needs a lock that works between machines |
| A hidden directory of seals | `mkdir` in `.snap` or `.zfs/snapshot` takes a snapshot |
| **A file beside the copy, named by its inode** | Follows renames and rotations, needs no lock, config or source |

The seal has a digest of every name, inode number, size and ctime below the top, which the adopting walk computes anyway. So a seal that is copied along (`copies/*/data`), restored
from an archive, or left on a recycled copy vouches for nothing. A btrfs snapshot of the folder keeps all four, so the seal also has the subvolume's UUID. It counts only if root, the source's user
or the folder's owner owns it. Publishing an unchanged copy again keeps its place, so that a retry or a loop over the folder can't go back.

Publishing 100,000 one-byte files took 1.7, 1.7 and 2.3 s on a busy machine, where `cp -a` took 3.4, 4.6 and 4.3 s. The recipe loses its two-second pause.

## Order

A seal's time is pushed past every other seal in the folder, so a wrong clock can't upset it. btrfs snapshots of one subvolume go by transaction. Others go by the date in the name, compared as text.
Anything else is refused. That costs sites with names such as `hourly.0` on LVM or a filer, which the newest ctime used to order: they must publish each, or date the names if the folder is read-only.

Times remain in two places. Between two series or drivers the source's guard has nothing else, so a match that has only a dated name counts there from its newest ctime, and a btrfs snapshot from the
subvolume's own record of its last change. Using the name's date would be wrong by up to 14 hours, since its zone isn't known. And a copy's birth decides whether its refusal is a problem or only a note.

Wrong turns:

- At first every refused match was a problem while none could be adopted. Just after an upgrade that named an *older* copy and suggested publishing it. Now only new or renamed copies are.
- A match got a new turn when its name came to have a valid date. A name such as `keep-until-2028-01-01` would have become the newest on that day. Removed.
- Adopting a lone match without an order looked harmless, but a source that has lost its state sees the same.

## Holding

`hold` or `kept_for` is required. The check isn't in `Config.Check`, so that `status` and `doctor` still run on a config that needs the step. With `kept_for`, pins are evacuated after half of the time, by the budget's
mechanism. A pin on the head has nowhere to move to, so that gets only a problem, at three quarters. Fetching its whole tree instead could be petabytes.

The lab writes a `kept_for` of a century. It publishes a match itself only if there is just one, and it is no subvolume: whoever types `lab up` on one directory has said that it is whole, and `root-only-copies-are-readable` starts so.

## Size

About 930 lines of Go went and 980 came, tests apart. The guessing went, but the verb, `kept_for`, `doctor` and the reporting of refusals are new.

## Scripts and tests that changed

No script was deleted, and no verdict changed. These changed their set-up:

| Scripts | Change, and why |
|---|---|
| Those that use `publish` of `source-answers` or `source-holds`; `failed-copy-passes-for-renamed`, `past-receives-refuse-later-copies`, `received-seed-refuses-later-copies`, `renamed-subvolume-passes-for-a-receive`, `recycled-copy-is-passed-over`, `whole-copy-is-refused-after-pruning`, `late-copy-goes-backwards`, `bind-mount-is-not-empty`, `wildcard-matches-*`, `status-advises-a-takeover-during-a-loan`, `restore-over-source-dir-loses-pins`, `verify-listing-lists-nothing`, `source-reboots-in-the-upgrade-and-releases-nothing` | A whole copy is published, since a rename no longer does |
| Those that use `drivers/mounts.bash`, which four more now do; `catalog-copy-lands-in-the-tree`, `recovery-publishes-a-withdrawn-image`, `unreadable-directory-stops-the-walk`, `one-dead-snapshot-stops-the-source`, `squashfs-keeps-old-bytes`, `unmounted-snapshot-is-released` | A mount with an undated name is published when it is new |
| `writable-snapshot-is-never-adopted` | It is published, since it isn't read-only |
| `rsync-copy-is-adopted-once-renamed` | The remedy that it follows is `publish` |
| `restored-copy-undoes-a-deletion` | The old copy is restored with its seal. Publishing it anew would be the site's word to go back |
| The three that run the manual's recipe | They get `farsnap` on the path. `overlapping-recipes` delays that, in place of the recipe's pause |
| Those that use `describe_copies`, and upgrades | They state `kept_for` |

New: `pin-outlives-stated-keeping` and `unsealed-copies-outlast-the-upgrade`.

| Go tests | Now |
|---|---|
| `TestACopyMadeInPlace…`, `TestAFailedCopy…`, `TestACopyThatWasNamedBefore…`, `TestAPruneInTheSameSecond…`, `TestARenamedCopyIsAdopted`, `TestACopyThatHasStalled…`, `TestASubvolumesMaking…`, both `TestAWritableSnapshot…`, both `TestARenamedMountPoint…` | `TestOnlyPublishingMakesACopyWhole` |
| Both `TestARotationDoesNotFinish…` | A rotation in `TestAReceiveIsAdoptedOnlyOnceItHasEnded` |
| `TestACopyThatAPowerCutShortened…` | `TestAPublishedCopyOutlivesAPowerCut` |
| `TestTheClockDoesNotUpsetTheOrder`, `TestARestoredCopyUndoesNoDeletion`, and the cases of `TestCopiesNeverGoBackwards` that went by mtimes | `TestPublicationsKeepTheirOrderWhateverTheClock`, and new cases there |
| `TestADirectorySourceGoesOnAfterLosingItsState` | `snapshot` must now fail beside an unpublished copy |
| The others on copies or mounts; the two on `.zfs` | They publish; they have dated names |

## Second reading

The changed scripts keep their verdicts and reach their triggers. `restored-copy-undoes-a-deletion` and `writable-snapshot-is-never-adopted` lose only what the rule withdraws:
an old tree that is published anew is the newest, and a writable snapshot needs a seal. The control of `power-cut-empties-a-copys-new-files` had come to check nothing, since its copy
was never published. It now publishes, and must see the new files.

| Found | Now |
|---|---|
| `02-03-2026_1005` was read as 5 October, so day-first names went by the time of day. Even a published copy of the next morning was refused as older | A year that follows a day and a month starts no date |
| The first of two dates won, as in `crawl-2024-10-01_2026-03-02_1405`, and `ILSVRC2012_` before a date hid it | The more exact counts. Two that are as exact give none |
| AM and PM, unpadded hours, and offsets such as btrbk's `+0200` were dropped | They are read. syncoid's `GMT01:00` isn't, since the names beside it may be in the same local time |
| After a name with a Unix time, one dated a year earlier was adopted, since its ctimes were newer | It is older if the names are over a day apart. Within a day the ctimes still decide |
| Root and another user get different fingerprints of a copy with a closed directory. So publishing an old one again took new jobs back to it | It keeps its place |
| `doctor`, run as root, failed the second place of a source that isn't root | It warns, and says whom to run it as |

Left as they are:

- A job number after a date, as in `2026-03-02_1234`, reads as a time.
- `publish` succeeds for a user whose seal won't count, and for a directory that is no match, since it has no config. `status` names the first.

## A pruned head

Its pins lost all their cold files, since the next snapshot was listed in full and got new stubs (`source-answers/pruned-head-loses-unchanged-files`). The driver now keeps the manifest of the last one
until the next has been compared with it, as it already did for one that is unmounted. Reads wait until that round has ended: a rotation often prunes a moment before the source adopts.
Files that have changed are lost. Their only copy is gone, nothing said beforehand which they would be, and fetching all of the head's files is what farsnap exists to avoid.
