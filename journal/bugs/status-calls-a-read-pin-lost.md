# `status` calls a pin's blocks lost, though no read fails

**Three reruns of the seed [found no loss and no such report](#the-reruns).**

The last tester of the promises saw this once, in seed 95111 of `e2e/record`, on emulated OpenZFS ([the options](../promise-record.md#the-last-runs)). It has no script, and d25255d wasn't tried.

About a minute after `source.dir` was lost, a store was retiring and [the others had no room for evacuated data](busy-source-fills-the-evacuated-share.md). One of those then reported
"reads of 1 evacuated pins, such as "name5-0", fail: no store has their blocks", and did so until the run ended nine minutes later. No store had lost its disk.
The record has no failed call of that pin, and 22 good reads after the report.

The report comes from `reportLosses` in `internal/store/losses.go`, after `collect` in `await.go` has told a waiting read that a block is gone. Why it did is unknown.
Either the report is false, against `true-status`, or a block was missing that no recorded call needed, against `pinned-stays`.
That run couldn't rule out a loss: it stopped before the long pins read their whole trees, and the recorder deleted its disks.

## What reading the code showed

No way was found for a store to call a block gone that another has. It takes the source's refusal and two searches in a row that every store answers, the retiring included. A move without room is abandoned
only while the source has its hold whole, and frees only its own labels. A read of the pin that was told "gone" would have failed, and the record has none.

The report could be false in four ways, since it went by the account that paid for the request, and not by the block.

- A reading list's blocks are fetched on a follower's account, though a job on another snapshot may have made the list.
- A call that one store forwards takes the account of its most urgent block. The others may be other pins', or maps, which are gone for most evacuated files.
- An ended pin's read was put down to a newer pin of its name.
- It was never checked again, and so stayed until the pin ended or a store restarted.

It also missed real losses: those of a stream, whose reads are read-ahead, and any that were noted while the catalog nodes were down.

**Fix.** A store asks a catalog node whether the pin's subtree has that version of the file, and logs the block if so. It looks for the block again every 5 s, and ends the report once it is back.

**Tests.** `store.TestAPinIsNotReportedForBlocksThatItOnlyPaidFor`, `store.TestTheReportOfALossEndsWhenTheBlockIsBack` and `store.TestAPinWhoseBlocksWentWithTheirLabelsIsReported`.

**What isn't known.** Which of these it was in seed 95111, if any: the logs are gone. That pin's name wasn't reused, which rules out the third. A build that logged every such answer ran the seed for six minutes
on btrfs, with small stores, six losses or restores of `source.dir` and seven retirements, and logged none.
A try on emulated OpenZFS ended in a panic of its kernel at boot.

A tester of the core then saw the report once on btrfs, without the fix, five seconds after a store was wiped. That pin afterwards read whole and right, so that report was false.
A pin on an older snapshot had ended ten seconds before, which fits a reading list. The block wasn't logged, and that load wasn't run with the fix.

## Two more ways, shown later on the real programs

- [Read-ahead asked for a file's last hole](last-hole-is-called-lost.md). That gives this very report with no failed read, and seed 95111 had such files. But the report then came only from reads that a job waited for, and read-ahead isn't one.
- [A store with an old list of stores](old-list-of-stores-gives-eio.md) did call blocks gone that others had, against the reading above. The read then fails, and that record has no failed call.

Both are fixed. Neither is proved for that run.

## The reruns

Seed 95111 ran three more times with the same options, on emulated OpenZFS 2.3. The released program no longer fills the share for evacuated data, so it can't reach the state of the sighting.
Two runs therefore used the program and recorder of cc604cf0, the commit that reported it. That program was changed only to log every block that a store calls gone.

| Program | Checked calls | Evacuated | Reports of a loss | Blocks called gone | Whole trees at the end | `verify --contents` |
|---|---|---|---|---|---|---|
| c593eaaa | 24,686 | 92 MB | 0 of 314 | Not logged | 5 pins, 799 reads, all right | Sound |
| cc604cf0 | 18,604 | 748 MB | 0 of 306 | 0 | 4 pins, 616 reads, all right | Not reached |
| cc604cf0 | 21,210 | 406 MB | 0 of 310 | 0 | 4 pins, 623 reads, all right | Sound |

The first run passed every check. Its whole trees were read after an eviction, with one store down.

The second reached the very state of the sighting. After `source.dir` was lost, a store's retirement was stuck for ten minutes because the others had no room. `name5-0` then read its whole tree, and every byte was right.
So that state alone loses nothing. That recorder deleted its disks afterwards; the other two runs kept theirs.

The third broke `hydrated-stays` twice: with the source and one store down, a read waited for the source, and was then right. One was of a sparse file, and the other of a small warmed one.
Neither was traced, since the released program passed that check.

**The finding.** Nothing was lost, and the report didn't return, so no fix was made. It was most likely false in one of the ways above, which are all fixed. Which one can't be proved, as the seed doesn't fix the timing.
The recorder now reads the whole trees even when a run fails to recover, so a next sighting will settle itself.
