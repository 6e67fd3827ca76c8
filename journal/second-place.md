# The source always has a second place for its state

## The problem

A `directory` source that couldn't write beside its snapshots ran with only `source.dir`. Each thing that it lost with that directory had got a stand-in of its own:

| Lost | Stand-in |
|---|---|
| The highest number | A leap of 1,000 and one for each interval; a `young` file; adopting the head again when a pin had its number |
| Retirements, and the first names of holds | Three files beside the config |
| The catalog | Two stores that kept the trees, and lent them back |

Nine open scripts were gaps between those. The audit's remedy was to refuse such a source.

## The rule

The place is `source.catalog_copy`, or else beside the holds. A look for it has three answers.

| Answer | Examples | The source |
|---|---|---|
| Here | | Runs |
| None | `.zfs/snapshot`, a read-only mount, a folder inside the tree, a missing `catalog_copy`, a lone encrypted dataset | Exits with a remedy |
| Can't tell | No snapshot in sight, a full, failing or hung disk | Runs, and has a problem in `status`. It asks again before it gives a number, and exits if the answer is then "none" |

Refusing in doubt too would have kept a source down after a boot with its snapshots unmounted, or with a full disk, which only its releases can empty.
`lab up` sets `catalog_copy` inside the lab where there is no place, so a trial stays one command.

## What is kept there

**The highest number is a file's name**, as in Pebble's `atomicfs.Marker`. It used to be the copy's newest number, which is too low just when the disk is full. A rename needs no block.

**The holds are a verbatim copy of the driver's records.** After a loss each is put back, and is then sought by the code that a restart uses. That replaced the lists of origins and places,
and the trial of every pair of rotated names. Strays are now released exactly, where the source guessed by age and named the rest.
The copy also notes the times that it doesn't cover. A snapshot from such a time that isn't found is in doubt. I first meant to doubt every snapshot that is on no record, but a restored site asks for
holds that were released long ago, and their pins' rescue waits for the answer "gone".

**Not found is not gone.** A removed mount point is now doubt, since a rotation may mount the device again. A copy that is moved out of the pattern is followed by its file handle.

## The room

Only the last option was built. The others were rejected by reasoning, and not measured.

| Option | |
|---|---|
| Keep the copy always on btrfs and ZFS too | Simplest, but each snapshot would write to the site's file system, and each compaction would be copied |
| One `fallocate`d file | ZFS reserves nothing for it, NFSv3 lacks it, and btrfs frees only whole extents |
| One preallocated container, written in place | No race with the site's writers, but a new format and an allocator |
| **Files of random bytes, rising from 32 KiB to 64 MiB** | One way on every file system. The smallest are deleted first, as the copy needs them |

The copy and its room take 2.25 times the catalog, and 576 KiB: a compaction may replace every file while the last copy must stay. At 60 bytes an entry that is 135, written once.
A writer that is filling the disk at that moment can take what was just freed. The copy then fails, and `status` says so.

## What went wrong

- **Having a place wasn't enough.** With `source.dir` lost, and catalog nodes that had lost their trees but knew their head, the source refused the site and never looked at its copy. Only sites with reserves had survived that.
  A `directory` source now restores its copy before it answers anyone.
- After a `takeover`, the other source's head was on no record, so it stayed in doubt and snapshots failed. The takeover now counts as the operator's word.
- A block snapshot with no birth time passed for one of the root file system, which had cost only a copy, and now would have been a refusal. Birth times must now be equal.

## Costs and limits

- If the place can't be written for another reason than space, or the room was never got, pins that the copy lacks end when both sites lose their catalogs. Two stores used to cover that.
  A btrfs that has too little unallocated space from the source's first start is such a case.
- If the place hangs or fails, snapshots go on, and their numbers aren't on record. [Below](#numbers-that-the-place-lacks) is what that costs.
- If the place is lost along with `source.dir`, numbers may be given again, and the code for forks deals with that.
- A source that isn't root can't tell a snapshot that was moved out of its folder from a deleted one, so readers of either wait until `holds break`.
- `doctor` follows partitions, volumes and arrays to their disks, but not a ZFS pool or the other devices of a btrfs.

Two scripts stay open. Both start from a release before c593eaaa, which recorded nothing that could prove the answer, and both end in a wait with a remedy:

- `state-lost-before-the-upgrade-needs-a-takeover`: 0.1.0's UUIDs are random, and an old replica of the file system has the same files and times.
- `upgrade-loses-an-edited-mount`: d25255d saved no mount id, so an edited snapshot looks just like another one at that mount point.

## Scripts and tests that changed

| Which | Change, and why |
|---|---|
| All scripts that call `read_only_copies`, and `list-beside-the-config-hides-a-rename` | They run with `catalog_copy`, and end with `HELD` only if `doctor` and the source refuse the same config without it |
| `both-catalogs-lost-and-the-reserves-are-late`, `early-job-costs-a-lost-pin-its-number`, `other-sites-job-takes-a-lost-pins-number`, `restart-before-late-stores-waits-for-a-copy`, `restore-without-a-copy-shows-an-older-snapshot` | Their set-up required an offer before the stores had answered. A source that knows of the site makes none, so they give it 25 or 40 s to. The verdicts are as before |
| `evacuation-outruns-the-reserves`, `old-copy-dismisses-the-reserves` | The place's disk is filled, where an immutable file blocked the copy. Surviving that is withdrawn with the reserves |
| `new-catalog-copy-costs-a-lost-pin`, `pin-ends-with-both-catalogs-and-no-place-for-a-copy` | The operator moves the place, where they set the first one |
| `site-upgrades-whole` | It doesn't count the room as a hold |
| `TestNoTakeoverIsAdvised…`, `TestASourceWithoutAShelter…`, `TestADirectorySourceRemembersThatItsCatalogIsNew`, `TestABackupOfAWorkingSource…`, `TestTheShelterHidesNoRename`, `places_test.go` | Deleted with their mechanisms |
| `TestADirectorySourceWithoutACopySkips…`, `TestPinsKeepTheirTrees…`, `origins_test.go`, `TestAfterALossOfStateOnlyStrays…`, `TestReholdNeedsProofOfALoss` | The same losses with a place, and exact numbers and releases |
| `TestAnUnmountedSnapshotStaysHeld`, `TestAReusedMountPoint…` | A removed mount point gives doubt |
| `TestADirectorySourceGoesOnAfterLosingItsState`, and three tests of forks in `internal/node` | They also lose the place, or its files, or the case no longer arises |

## Second reading

Somebody who wrote none of this tried it on real processes, and mended four things.

| Found | Cause | Test |
|---|---|---|
| After the place had hung through two snapshots, `status` had no problem, yet a pin on the second ended with both catalogs | The saving that outlasted its round never took in the later rounds. It now runs again | `thawed-second-place-stays-behind` |
| A hang cost 51 s, where the manual says 30 | A round waited 20 s for the number and 20 s more for the copy. They now share the wait | That script went from 77 s to 34 s, of which 15 s are a wait that now ends at once |
| The source ran with `catalog_copy` inside `source.dir` or the tree, and `doctor` passed the latter behind a link | Only `doctor` looked, and by name. Both now compare inodes | `TestASourceWithNoSecondPlaceRefusesToStart` |
| A moved copy gave `EIO` under a source that isn't root | A refused look by file handle counted as a miss. It is now doubt, so two Go tests of deletions need root | `unprivileged-source-loses-a-moved-copy` |

On c593eaaa, `full-second-place-gives-a-wrong-answer` gives a job snapshot 1 after 3, and `retirement-beside-the-config-is-lost` starts with no place. Each needed one line of its set-up relaxed for that.
The five scripts that no longer require an early offer all end in `BUG` there, but four only for want of the refusal. `restart-before-late-stores-waits-for-a-copy` now loses the place too, and requires the offer again.
Two others were tried that way: the pin ends with `ESTALE`, as no copy of its tree is left. So they stay as they were.

The room took 3.2 of 12.6 MiB on a disk that was too small for the copy, and `lab down` left none. `e2e/record -driver directory -read-only` held for two minutes, with seed 30.
A disk of its own gives the copy only a quarter of its space too. And if `catalog_copy` is a bare mount point, the source makes a new place there, and only `doctor` objects.

## Numbers that the place lacks

The place failed through snapshots 2 and 3, `source.dir` and the catalog node were restored to 1, and the store was wiped. The source vouched for 1, and a job got that tree (`pins/unrecorded-numbers-hide-a-restore`).

| Option | Verdict |
|---|---|
| Offer no number until the place has it | The only full fix. But one hung disk then stops replication, which `hung-catalog-copy-stops-snapshots` and its twin forbid |
| Leap by 1,000 after any doubt | The guess that this design deleted. A fault can outlast any leap |
| **While `source.dir` may be a copy, vouch for no head below the site's newest snapshot** | Chosen. Only a site whose stores can't vouch waits, for one adoption |

So no job gets an older tree, unless the site has deleted its newer snapshots too. The newest can still get a number that was given before. That can't be fixed while snapshots go on without the place:
every disk that recorded the lost numbers has been restored or wiped, so two of them and two million leave the same bytes. Stubs, pins and holds go by UUID, so no read is wrong, and an agent that remembers more raises the number.

## A copy with no held snapshot

In `e2e/record` with seed 180012, a btrfs source lost `source.dir` and every hold, recovered, and published up to snapshot 32. Then both sites lost their catalogs, and ten pins ended.
A copy is believed only if one of its snapshots is still held. But it was due only when it lacked an evacuated pin's tree or hold, and the pins still named the deleted holds, so nothing made it due.

| Option | Verdict |
|---|---|
| Believe a copy by the roll's tags | A second kind of proof, and the copy would still lack the pins that weren't evacuated. Not built |
| **A pin that awaits a rescue counts as evacuated to its stand-in, and the round saves the copy before it offers that** | Chosen. The stand-in is held anyway, and restoring needs the same proof as before |

`TestPinsThatAwaitARescueOutliveBothCatalogs` failed 2 of 2 runs before, and passes 6 of 6. Its first form read cold files, which fail without the second loss too.
Its next form wiped both catalogs without waiting for the offer, and lost the pins in 1 of 4 runs with the fix. The likely cause is that a start releases a snapshot that was never offered.

So pins can still end if both catalogs go between the loss of every hold and the next offer. Pins whose holds the source saw break get no rescue, so this rule doesn't cover them either.

**Seed 180012 still fails with the fix.** The holds went, a full scan began 5 s later, and both catalogs went 1.5 s after that. The new snapshot had just been applied, so the gap can outlast the offer; why is untraced.
`deleted-holds-and-lost-catalogs-end-pins.sh` shows the gap in 3 of 3 runs.
No earlier saving can close the gap. So a copy is now also believed if it has the UUID of a snapshot which a destination's pin names, and that script holds.
