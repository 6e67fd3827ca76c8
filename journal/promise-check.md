# Checking the promises under faults

All runs were on a shared 32-core machine, at load averages from 40 to over 400.

## Record first, judge afterwards

Clients know nothing of the truth. They browse, and record each question with a length and a hash of the answer. That lets
the same clients run on separate machines, and lets a kept record be judged again when a rule changes, which happened once.

Partitions are relays, not network namespaces, so they need no root. Every process dials the same advertised address, so the
relay finds the caller from its socket. A relay can also do what dropped packets rarely do for long: deliver a request and
hold back only the reply. It can't lose or reorder single packets.

## The truth on btrfs

The source takes and releases its own snapshots, so the checker must read each while it lasts. Keeping clones would be
simplest, but wasn't built: clones share the extents, so the holds would cost nothing and no budget would be passed.

| Tried | Result |
|---|---|
| One thread reads each new snapshot; one a second | It fell behind. Up to 20% of calls went unjudged, and some snapshots were missed altogether |
| A thread for each snapshot; one every 2 s | None missed, and 5 to 24% unjudged. With `-race` on two busy cores, all of them |
| 16 threads, and the checker asks for a snapshot only when it has read the last | Kept. None of 2.1 million calls went unjudged, though the snapshot that a restart replaces can still go too soon |

## Breaking the product on purpose

Each line was changed in a scratch copy, and run with seed 1 and one kind of fault for 10 to 60 s.

| Change | Check that failed | Violations |
|---|---|---|
| The source reads a file from its newest snapshot, whatever the version | `right-bytes` | 15 |
| The agent's listing cache ignores the snapshot | `one-snapshot`, `right-bytes` | 447, 29 |
| A named pin is never joined | `one-tree-a-job` | 4 |
| A new pin takes a live pin's snapshot, not the head | `never-backwards`, `applied-stays` | 14, 14 |
| The source scans in full after each start | `no-starting-over` | 2 |
| A store skips `fdatasync` | `hydrated-stays` | 1 |
| The destination lists no pins to the source | `pinned-stays` | 6 |
| A catalog node panics when a transfer fails | `no-crash`, and `no-leak` as the nodes stayed dead | 2, 1 |
| An empty catalog node never catches up | `recovers` | 2 |
| The source never forgets a need | `no-leak` | 1 |

The first of these passed at first. With 1% of files changed in each snapshot, nearly every old version was hydrated before it
was overwritten. It is now 3%. Broken holds still bite seldom for the same reason: 8 to 36 failed reads in a seven-minute
synthetic run, and none in the first three on btrfs. `enough-load` failed by itself whenever a run ended early.

## What it found

**`holds break --all` could release the newest snapshot** (btrfs, seed 106). Flipped bits had made the source drop its
catalog, and it was still copying it back. Its holds then had no numbers, so none counted as the newest. The cost was a full
scan, and new versions for every file. The free-space floor shared the code. An unknown head and an unknown last hold are
now spared. The run got there only because the checker wrongly took that source for recovered; it now waits, and
`internal/node` has the case as a test.

Three failures were wrong guesses of the checker's:

- Reads on a mount with a timeout failed after 2 ms. They had joined another thread's wait for the same page. Giving each its
  own full wait would make N readers wait N times as long, so the product stayed, and its manual now says so. The judge allows
  it only within a second of a real timeout on that worker and snapshot.
- Catalog nodes seemed to leak trees: 68 to 105 after all jobs had ended. They reclaim in a lull of 5 s or every two minutes, and
  snapshots a second apart leave no lull. The check now stops the source before it counts trees.
- The memory test blamed 5,000 reads for 1.4 GB at the source and at the agent. The source had used 1.2 GB for its first scan,
  of only 205,000 files, and the agent had filled its default cache of 1 GiB. The reads add 136 MB at the source, and 494 MB at an
  agent with a 64 MiB cache, which has a buffer for each blocked thread.

## A second look at the rules

Several rules had been changed after they failed. Each old rule was wrong in part, and most new ones gave up more than they
had to.

| Rule | What the change had let through | Now |
|---|---|---|
| Readers of a page fail together | Any failed read, of any file, within a second of any timeout on that worker | Only a read of the same file, told by its true attributes |
| Trees are counted once the source stops | A node that never reclaims while snapshots come. The stores' check had moved with it | Counted while snapshots go on. Only a diff of 10,000 records or more puts off reclaiming |
| Memory is measured as growth | Growth into the heap that the seed had left, over 1 GB at the source | The daemons restart after the seed, and their whole peak counts: 251 MB at most. The small cache stays, as the default equals the limit |
| Added stores are read in the background class | Waited reads that fetch again what a busy earlier owner has | The waited class again. A store that is still handing over gets 2 s, not 250 ms |
| The stores' tests move less data | The property test of power loss evicted only beside kept blocks, and tore smaller writes | Its sizes are back, and many readers run beside other tests again. The rest had kept their ratios to the limits |
| A resync is measured by the tree's bytes | Contents that cross during it | The other classes must send nothing |

A store that is starved for 2 s still counts as silent, and can cost a second fetch.

Three things that the manual promises weren't judged at all: that views open, that a new pin can be browsed with the link cut,
and that a broken hold spares unchanged files. They are now.

**A request for a snapshot started a full scan** (btrfs, seed 204). The source had an old disk and couldn't yet reach the
destination, so it was waiting to recover. `farsnap snapshot` was meant as the operator's way out of that wait, but it is
also what cron runs, and what the checker runs on btrfs. The recovery threw the scan away two seconds later. A request now
waits too.

Seed 131 had seemed to hang. Run again, it passed in 173 s, of which 31 s went on one wait for full stores to restore their
copies under reads. Other runs waited up to a minute for an evacuation. The checker now says what it waits for. One call of
51 s in an earlier run is unexplained, as its record was gone. The report now gives the longest wait after healing. In three
runs whose longest calls took up to 25 s, in rounds of 23 s, that was 2.5 s.

## The long run at 52c52c0

Six of its seven runs failed, in 2,800 faults and 34 million calls, though none with a wrong answer, a step backwards, or a lost
snapshot or hydrated file. Two of the new rules failed in it, and both were right.
Four reads got `EIO` early; see [the read timeout](read-timeout.md).

Five views timed out as they opened, and `jobs-start` was relaxed to allow that (e71d0b7). On a second look the old rule stood.
The manual promises that a new view opens or waits, and that new jobs start while one catalog node is silent. Passing over
such a node takes 2 s, which was the timeout. A view waited for its pin without limit, and then gave up on its top directory.
The new rule also excused any error at all, once the whole opening had taken 2 s. Opening now ignores the read timeout,
and the rule is back. The excuse for timed-out calls had the same hole, and now asks for the timeout's own error.

Twice a pin wasn't evacuated in two minutes, and that fault wasn't counted. A hold moves only if a pass ends before the head
changes, which here is every second, on a full link. That is the likely cause too; see [evacuation.md](evacuation.md).

## The long runs at e5846a4 and 1ae6a76

At e5846a4 six of seven passed. Synthetic seed 402, with 316 faults and 5.5 million calls, failed `pinned-stays` on one read.
Bits had been flipped in the source's catalog, and after the restart that read was the first to meet them. The source answered
it as a disk error, so the job got `EIO`; half a second later it dropped the catalog and began to copy it back. Reads already
waited for that copy, but not for the decision to make it. They now do, and the read that finds the damage wakes the loop that decides.
The older test damaged a stopped source, and read only after it had recovered.

All seven were then run once more, with the same seeds and flags, at 1ae6a76, and passed. A seed doesn't fix the timing, so the
evidence for the fix is `TestAReadThatFindsTheSourcesCatalogDamagedWaitsForItsRecovery`, which fails without it.

## The long run at a513862

After the last fixes, seven runs with new seeds (501 to 504, 511 to 513) ran once, for 13.5 minutes each, and all passed: 2,380 faults and
30.2 million calls. One call of seed 502 took 62 s; it wasn't traced, as a passing run keeps no record. No call of that run waited over 6.3 s after a healing.

## The longest calls

The record of the 51 s call is gone, so its cause is an inference. The three longest calls in each of four kept records, 24.7
to 35.7 s, all overlap one round of 23 s. The four over 29 s overlap one to three neighbouring rounds too, as rounds can follow each
other within 0.1 s. Two long rounds in a row come once in 625 rounds, and with their restarts last about 51 s. No call in those
runs waited over 5.8 s after the latest healing.

## The stores' tests without a cap

They had been held to four sites at a time. Without that, on busy cores under the race detector, there were three kinds of failure.

| Failure | Cause | Done |
|---|---|---|
| `verify` saw 296 to 313 of 315 damaged blocks, and repaired no more | The product. Its drops left a segment mostly dead, and tidying that dropped the other damaged frames unseen. Nothing restored their copies | Tidying pauses during `verify`. Any damage now makes the other stores offer their blocks again, as a restart does. Each has a test that fails without it |
| Dead contents stayed for 45 s | One slow call put the next search off for 50 s, which the tests' short intervals didn't scale | That rest follows the tick; the same in production |
| The limit of 90 s for a whole test | The detector: 14 sites in one process got 2.3 cores. 63% of the CPU was outside Go code | Nothing. With 18 cores all pass in one go; without the detector they take 16 s on the busy ones |

## Faults that didn't bite

Broken holds cost no read in the five kept btrfs runs that had them, nor did anything show that a read needed an evacuated copy: the stores
had nearly all that clients asked for. Both faults now keep a pin until the head has changed some of its files, evict its
tree, and read those. Breaking all holds then failed up to 37 of 50 such reads. With stores that keep nothing when told to
(a scratch copy), 42 failed after the first evacuation. That pin was on the whole tree, which at times overfilled the stores' share,
so that its hold rightly stayed. It is now on a subtree without large files. And a budget
left from an earlier fault evacuated the pin before its hold broke, so breaking holds now lifts the budget first.

Judging one worker's record of two gave eight false steps backwards, since the other had made the named pins. A destroyed machine
loses its record in just that way. Without a lab, such pins are now judged by their period on the clock.

## On separate machines

These two runs had eight virtual machines and three stores of 6 GiB; [a later section](#the-last-run-on-separate-machines) has a later one. The judge can't see
the daemons there, so a scratch build polled the source and the nodes as the lab does, and judged the records again by the lab's
stricter rules for named pins. They passed those too. A view that failed to open had gone unnoticed outside the lab; the
library's are now judged.

The first run (e5846a4) checked 4,641,726 calls and passed the judge. About two minutes after its last job there was no pin, and one hold.
The second had the same tree and the same faults at the same times, and then a third blackout and the destroyed node. All three
faults that were found lay outside what the judge sees.

**A rolling restart failed one of 260 short jobs.** Its request for a view was under way when the agent ended. `run` now asks
up to three times (29dde1c). With 20 restarts in 18 s and a dead catalog node, 4 of 383 still failed, probably because passing over
that node takes longer than such an agent lived. A pin that is granted to an agent as it dies stays until it lapses.

**Files that had just been read were gone after a blackout**, with full stores under a burst: 4 of about the first 400. To tell loss from
eviction, each file was classed by `estimate` before it was read, and all were read again both before and after the power loss.

| | Just fetched: gone before, after | Already in a store: gone before, after |
|---|---|---|
| e5846a4 | 11, 11 of 506 | 3, 3 of 70 |
| With the mend | 0, 0 of 471 | 12, 13 of 267 |

So the power loss lost nothing, but the 11 had been fetched within 0.8 s of each other, a few seconds before. Waited files fill their own
segment slowly, and it counted as old from its first write. It now counts from its last (5bb5dcf). I took that for the whole cause, and it
wasn't: the second run's blackout under a burst again lacked 5 files, which weren't classed. Reading a file doesn't make it younger unless that
marks it as shared, so the last column is probably ordinary eviction. One went after the restart, when the stores were restoring second copies; in the first
run that evicted 1.3 GB in 15 s with the link cut. Copies could wait while the link is down. That wasn't built.

**The destroyed node stalled mounts for 8 to 10 s**, and library clients for 2 s. It had been paused 85 s earlier and restarted in between. Each answered ping had
doubled the agents' patience, which is meant for a crowded store. Only an answer on the same connection does now (ec20586).
Side by side on one worker, after two restarts of a node that then stopped, the old agent stalled for 8.2 s and the new for 2.4 s. The whole run wasn't repeated. In the first run, a node that
was silent for 45 s, 67 s after its last fault, cost 2.6 s at most. A store that is paused twice within a minute can still cost 8 s when it then dies.

## Tracing the longest calls

Four runs of 12 to 13.5 minutes kept their records (synthetic 502 again, 601 and 611; btrfs 612), on 14 cores that other work kept saturated. Their longest
calls took 37.2, 25.2, 18.6 and 24.5 s. Each spanned rounds that followed each other within about a second, and that each cut the reader from its data. The
first met a link cut of 24 s, another at once, and then a blackout. Seed 502 didn't repeat its 62 s, so that call stays an inference: two long rounds and
their neighbours. The report now names the faults that its longest call met.

Reads also took up to 6.4 s with no fault on record. Most fell in faults that ended up not counting, and so aren't recorded. In a build that timed each slow
fetch, nearly all were blocks of large files that waited for the source, on the check's link of 30 MB/s. One burst waited 3 s for the disk.

One of those faults was a bug. **No hold moved for two minutes under a budget**: a pin that ended during a round of evacuation had its tree reclaimed, and
the search then failed for every pin. The round's trees now stay until it ends.

The blackout no longer excuses a loss by eviction after the restart; see [full-stores.md](full-stores.md).

## Under a burst, with full stores

The promises were listed afresh from the requirements and the manual, and then compared with the checks. Every one had a check or a test, but two
combinations had neither. The lab's clients walk at random on three stores, so they hardly use trails or relays. And its blackout gives the stores room
and rereads whole answers, so it never meets a file that is partly hydrated because of eviction.

A scratch build, which isn't kept, added two things. **Followers** are recorded clients that read the shared set in its one order, in a wave every 10 s.
Three lab checks with them, on 100,000 files and 6 to 8 stores, one with neighbours, passed: 419 faults and 2.5 million calls. Each made about 32,000 calls
to relays, of which 1 to 2% failed or were given up. **A census** lists a pin's blocks on every store's disk, two or three times a second until the power goes.
After the restart it lists them again, and reads each through a view with the link cut. That tells three things apart that had looked the same:
evicted before, lost, and on a disk but unreadable. It found three faults, none of which gave a wrong byte.

| Fault | Seen | After the mend |
|---|---|---|
| Reading round a slow store waited for the whole batch to be hydrated. Read-ahead mixes hydrated and cold blocks, so with the link cut a reader waited for ever for a block that its owner had | 4, 4 and 26 of about 9,300 blocks timed out, in three blackouts. A goroutine dump had 107 guesses in the detour | None of 22,161 (19daff3) |
| A store asked its peers only for blocks that had a place in a window, and cold blocks never leave it while the link is cut | With 600 readers blocked, 72 of 72 blocks that only the second holder had didn't come in 12 s; without them, 0 of 71. On separate machines up to a third of all blocks were such | 0 of 187 (ab9033e) |
| Queued second copies went on evicting only copies after the link was cut | For over 15 s, and 60,750 distinct blocks became 54,767 | Eviction ends within 2 s of the cut (fb1dd3d) |

The first run on separate machines, at 2d6be9a, showed the third. It passed the judge with 6.6 million calls, and its stall with a dead node was 4.2 s.
In three of its four blackouts the stores were still evicting when the power went, so the 28, 668 and 1,901 blocks that were gone prove nothing either way. The fourth waited
75 s after the cut, and lost none of 45,053. The whole run was repeated at fb1dd3d with a new seed. Only a census taken after eviction has ended can show that a restart loses nothing.

The census reads one block at a time. With a full window, a block that only a third or later store has is still not asked for, going by the code. At most 28 of 52,746 were such.

## The long runs at 2d6be9a and fb1dd3d

Hard links kept the records of the seven passing runs, so each longest call could be laid beside the faults. They had 2,307 faults and 30.4 million calls, and four more
runs passed at fb1dd3d, with 953 and 16.9 million. The longest call, of 50 s in seed 9704, is
the case that had only been inferred before: two long rounds in a row.

A `stat` can wait long with no fault that concerns it. In seed 9712 eight took 13 to 25 s, all under a pin that another client had just ended, and all gave `ESTALE`. The likely cause is that
the tree had been reclaimed, and a view learns that its pin is over only at its next renewal, every 15 s there and 30 s by default. The 28 s `stat` of seed 9811 also began as its pin ended.

In seed 9701 a pin wasn't evacuated in two minutes, at a load average of 280, with no warning in any log. A round ends only when all of its pins are done, and other clients' pins were on the whole tree,
so it may just have been slow. That wasn't shown.

## A repair that never ended

At fcf869a, all three synthetic runs with every kind of fault (seeds 10601 to 10603) failed `recovers`: a store was "still repairing" after two minutes. Seed 10601 hadn't
had a fault yet. The other four (10604, and btrfs 10611 to 10613) passed, with 1,550 faults and 14.8 million calls.

Since d099f71 a store reported a repair while any fresh block's second copy was under way. A build that printed each reason showed 1 to 28 such blocks in each of 37
samples, and no pass due. So the manual's advice, to wait until no store is `copying` before replacing a disk, couldn't be followed on a site that keeps fetching.

| Option | Verdict |
|---|---|
| Have the checker pause its clients, or wait longer | An operator can't do that |
| Count only queued copies, as before d099f71 | It misses a copy that is stuck, and the queue wasn't empty in about half of the samples |
| Count fresh copies once they are 10 s behind | Chosen (6b1c445), and the only one built. Losing a disk can cost what was fetched in the last 10 s, which crosses again |

A retiring store still waits for every copy, and so do the stores' tests. The test of a stuck copy now waits for the report, with the 10 s set to none.
The three seeds then passed with the checker unchanged, as did four more (10605, and btrfs 10614 to 10616): 2,274 faults and 27.1 million calls in all.

## Whether d099f71 weakened its tests

It didn't. `newFullRig` lost its wait for fresh copies, but its last `settle` had gained the same wait. The test of a full window was only split into helpers.
Seven changes to the product, one at a time at ab16511, each failed the tests that should catch them.

| Change | Tests that failed |
|---|---|
| Queued copies evict with the link cut | `TestQueuedCopiesCostFullStoresNoBlockWhileTheLinkIsCut` |
| A repair pass evicts | `TestPowerLossCostsFullStoresNoBlock`, `TestALongAbsenceCostsFullStoresNoBlock` |
| A retiring store's pass evicts | `TestRetiringCostsFullStoresNoBlockForSecondCopies` |
| It skips its only copies | `TestFullStoresMakeRoomForARetiringOnesOnlyCopies` |
| No borrowing; or only from likely stores | `TestAWindowFullOfColdBlocksHidesNoSecondCopy`; `TestAWindowFullOfColdBlocksHidesNoStrayCopy` |
| A copy under way isn't reported | The test of a stuck copy |

## Reaching the newer code

The lab's clients never read 4 MiB of a file in order, its diffs have 60 changes, and no fault retires a store. A scratch build, which isn't kept, added streams,
readers of the shared set in its order or in their own, and two faults: retiring a store within a round, and retiring one in place of a blackout's power loss.
It ran at 300 calls a second, and counted how often the newer code ran. The run with bursts left out the faults that may fail a read, and those that run alone.

| | 10621 | 10622 | 10631 | 10632 | 10633 |
|---|---|---|---|---|---|
| Commit | fcf869a | fcf869a | 6b1c445 | 6b1c445 | 6b1c445 |
| Faults; millions of calls | 129; 0.9 | 113; 1.0 | 199; 1.3 | 125; 1.6 | 122; 0.9 |
| Bursts | 15 | | 23 | | |
| Blocks from second holders | 11,556 | 10,027 | 13,898 | 13,746 | 2,197 |
| Calls to them that failed or were given up | 36 | 81 | 60 | 77 | 3 |
| Gathers after look-ahead | 19 | 4 | 56 | 8 | 1 |
| Only copies handed over | 24,137 | 2,270 | 35,538 | 3,676 | 87 |
| Borrowing from every store | 0 | 0 | 0 | 340 | 0 |
| Renamed names in diffs | 654,959 | 8,139 | 862,581 | 10,237 | 20,989 |
| Full batches of a diff's names | 197 | 0 | 242 | 0 | 0 |

All five passed. No window of 240 MiB stayed full for long enough to ask every store, so seed 10632 had windows of 1 MiB. Its two unfinished evacuations may be due to those,
or to rounds that waited for other pins' large files, as was guessed for seed 9701. That wasn't shown. Its stores also reported twice that restoring evacuated copies had timed out, and then recovered.

A `stat` took 36 s in seed 10611 and 32 s in seed 10633. By the clock both were under pins that had ended, like those of seed 9712, and the first also met a dead agent for 23 s.
It went on for 11 s after the healing. Passing runs keep no records, so neither was traced.

## A second reading of those three

This is from the code at 6b1c445 and the runs' logs. Nothing was run again.

**The mend of `copying` is sound, but its new test is weaker than the old.** The check is unchanged, and retiring and the tests' `settle` wait for
just what they did. `TestAStoreIsRepairingWhileACopyIsLate` waits up to 45 s for the report. After 10 s the stalled disk fails the write, which makes a pass
due, and that is reported too. So the test would pass if late copies weren't counted at all. The table above was made with the old test. The new one now waits for the count of late copies, as the reviewer proposed, and then asserts the report.

**Stores can deadlock as they evacuate.** `Keep` asks a block's owner and its second store at once. The second takes a place in its window, and refers the block to
the owner, which needs a place in its own window under the same class and job. If each store's share is full of referrals to the others, nobody asks the source.
Heartbeats keep every call alive, no problem is reported, and `unpin` is noticed only between batches. Referrals can't form a cycle for one block, but they can through the windows.

| Large blocks that a job may have in a window | Runs that stuck, in a throwaway model of the windows and referrals |
|---|---|
| 3, as in seed 10632 | 11 of 15 with three slices. None of 10 with one batch, whose blocks come in the same order at every store |
| 20 or 80 | None of 7 |
| 640, the usual | None of 21, with 2 or 3 stores and up to 128 slices |

That is the likely cause in seed 10632, the only one of these runs in which restoring evacuated copies timed out; that work uses the same share. With the usual windows nothing forbids it,
but it wasn't seen. All 16 evacuation faults of the passing seeds 10601 to 10603 ended, in 10 to 100 s, so seed 9701 was probably just slow.

Readers can do the same, if each asks a store for the other's blocks. `TestStoresWhoseWindowsAreFullOfReferralsStillFetch` sets that up with the usual windows, and hung for its 45 s.

| Option | Verdict |
|---|---|
| `Keep` asks the owner first | It leaves the readers' case |
| A window of their own for blocks that a store refers | It doubles the memory that windows allow |
| At the owner, a job's referrals have a share of their own | Chosen, and the only one built. A window leaves room for another share, and this one's blocks wait only for the source. The test passes in 3 s |

We reckoned that a cycle would now need about a thousand jobs. That was wrong: [seven are enough](#seven-jobs-can-still-fill-a-window).

**A view does learn late that its pin has ended.** A catalog node answers for a reclaimed tree as if it were down, and the view tries again until a renewal tells it, and then for 2 s more.
Only contents that are gone, or an `unpin` through the same agent, make it ask sooner. That allows 17 s in the check and 32 s by default, while the catalog nodes answer. It fits the 11 s after the healing in seed 10611.
It doesn't account for all of the 32 s in seed 10633, or the 25 s in seed 9712. Each further request that the kernel makes for the same `stat` gets its own 2 s, which may be the rest.

## The check at feaba12

The promises were compared again with the requirements, the invariants and the manual. Two had a test but no row in the manual's table, and now have one.
Nine runs with new seeds ran once each, side by side, and all passed; [a later section](#the-long-run) has the figures.

| With windows of 1 MiB | Seed 10632, at 6b1c445 | Seed 10732, at feaba12 |
|---|---|---|
| Evacuations that finished | 1 of 3 | 4 of 4, in 33, 7, 11 and 16 s |
| Restoring evacuated copies timed out, in the checker's log | Twice | Never |
| Referred blocks admitted while their job's other share was full | | 2,873 of 7,315 |

So the mend of b434618 ran often there. With the usual windows, under bursts, none of 8,124 referred blocks needed it. In neither run did a store's report find a window that
had a queue and hadn't moved for 30 s. Seed 10732 once waited about a minute for repairs, because evacuated data had filled its share of the stores.

**b434618 weakened no test.** The wait that became `awaitQueue(1)` is the same condition, `>= 1` for `> 0`. The test of a late copy is stricter: it asserts the report as soon as
a copy is late, before the stalled write fails. 0c166f3 moves the comparison with the mark, unchanged, to where `status` also makes it. Each of these changes to the product failed its tests:

| Change | Tests that failed |
|---|---|
| Late copies aren't counted; or the report ignores them | `TestAStoreIsRepairingWhileACopyIsLate`, both times |
| No borrowing | `TestAWindowFullOfColdBlocksHidesNoSecondCopy`, `TestAWindowFullOfColdBlocksHidesNoStrayCopy` |
| Referrals use their job's share | `TestStoresWhoseWindowsAreFullOfReferralsStillFetch` |
| `follow` ignores its mark | `TestFollowChooses` |

## Seven jobs can still fill a window

A share may have twice what is free, so jobs that come one after another each take two thirds of what is left. Of a window's 960 large blocks, seven get 640, 214, 71, 24, 8, 2 and 1.
Then even an empty share is refused. If that happens at two stores, and all of those blocks are referred to the other, neither admits a referral and nobody asks the source.

A throwaway test had two stores with the usual windows and the link up. Each job asked both for about 1,400 cold blocks that the other owned. Each case ran once.

| Jobs | Both stores' `flights.mu` held for 0.5 s, so that all requests come before any referral | Not held |
|---|---|---|
| 1, 6 | Fetched | Fetched |
| 7, 12 | Nothing fetched in 20 s. Both windows were full, and every referred share was empty and waiting | Fetched |

Evacuation and repair are one job, so they can't do this alone. Readers would have to pass over both owners at once, while the stores still reach each other. No run showed it,
and no answer would be wrong. Going by the code, it lasts until one of the jobs' calls ends. An empty referred share now takes one block even in a full window, which costs a block of memory for
each job. With that, all eight cases above fetched within a second.

## Crowds, lost catalog nodes and hostile users

Reading lists, feeds, witnesses and users' limits were all outside the check's load, and so was the `directory` driver.

**A crowd needs 14 agents.** The first twelve workers of a feed take it from the three stores, and the first eight readers of a file get no
feed. With fewer, every run would pass without one byte going from worker to worker. So a run now counts the bytes of each path, from the views'
counters and the agents' metrics, and fails without them. That rule fired on the first run: the seed's tree had no file of 32 MiB. The tree's
seed is now the first that has three. A crowd is a process for each burst, not steady load, which would have cost most of a core.

**The directory source** follows btrfs snapshots with random names, which the checker prunes unless the hold command has marked them. It has no
`hold_budget`, so the fault takes five eighths of the free space, which also exercises the default budget.

| Change, in a scratch copy | Check that failed |
|---|---|
| Anyone may end any pin; one user may have all pins | `users-apart`, once for each |
| The stores' pins aren't taken back | `one-tree-a-job`, after the wipe and after the restore |
| No worker is given workers as parents | `enough-load` |
| A child never leaves a silent parent, and reads wait for packs for ever | **None**, in three rounds |

So `hints-only` is weak. Its two minutes are longer than a connection's own 20 s of silence, and the crowds took under 10 s, so no child can have been
waiting for the spoiled parent just then. It shows that a bad parent causes no error or wrong byte; `feed.TestABadParentCostsAMoment` is what bounds the delay.

### What it found

- **Evacuation starved.** It went as `background`, whose floor had fallen from 15% to 0.2%. On a full link of 30 MB/s, 11 MiB took 55 s while the
  holds grew to 3.8 GiB. Every check passed; only the log showed it. It now has a share of its own.
- **Streams starved** (synthetic, seed 20111). A crowd took four minutes for 34 MiB of a cold file, and one read waited 60 s with nothing broken.
  The first guess was the parent that had just been killed. But streams had a weight of 1.8 against look-ahead's 13 and evacuation's 15, a whole crowd
  shares that as one job, and the allowance that should end look-ahead's priority comes back at 32 MiB/s, which is more than that link carries.
  Scaling allowances to the link would have changed every burst on a capped one. So streams' weight rises to 25 after 30 s behind starts, longer than a burst should last.
  The same round then took 85 s, at a load average of 330. That is still slow, and the cost to a burst of over 30 s wasn't measured.
- **A fault of the check's own.** Both times, the killed agent stayed dead for longer than the lab's pin lifetime. Its pin lapsed, and each later read took
  2 s to give `ESTALE`. The checker now renews that pin. No limit changed.
- **A rolling upgrade from 0.1.0 gives `EIO`**: an old agent's listing fails at a new catalog node, while `status` says that all is well. With the agents
  stopped first, a site with named, ended and evacuated pins, holds, mounts, an open file and two running jobs came through whole, on btrfs and `directory`
  (that one without evacuation), and read with the link cut.

### The runs

Each had `--for 8m`, on a 32-core machine at load averages of 90 to 400. Faults that need a round to themselves take most of that time, so there are fewer than before.

| Source | Seed | Faults | Checked calls | Longest wait after healing | Result |
|---|---|---|---|---|---|
| btrfs | 20112 | 86 | 5,599,764 | 3.0 s | Passed |
| directory | 20113 | 41 | 3,426,043 | 6.1 s | Passed |
| synthetic | 20111 | 32 | 3,916,532 | 34 s | Failed twice as above, and passed after both fixes |

### Tests that changed with the code

| Test | Verdict |
|---|---|
| `TestEveryClassKeepsItsFloor` | Weaker where it mattered: the two faults above. Each now has a test |
| `TestAWorkerOnAllInterfacesIsListedWhereItCallsFrom` | Deleted, though `init` now relies on just that. It is back |
| `TestMadeReadOnlyAgain` | Keeps every `ErrGone`. The note that it lost is replaced by `status` naming the file, which an `e2e` test checks |
| `TestEditedCopy`, `TestNewestByNameAndNeverOlder` | They follow checksums, and following by age. Each lacked a case, which is [back](zfs-driver.md#checks-by-a-second-reader) |
| The pin-name tests | As strict or stricter: an ended name now never comes back |
| The stores' fault tests | Only signatures and sizes changed. Stores of 16 MiB are still overfilled twice by the scan |
| `TestASlowOwnerDoesNotHoldHydratedBlocksBehindColdOnes` | It let any four blocks be missing. Now only the cold ones may |
| The tests of growing timeouts | Gone with the mechanism; `TestEarlierPausesDoNotLengthenTheTimeout` and `TestCallsOutliveAWrongVerdict` hold their promises |
| Relays, neighbours and trails | Their promises are in the tests of feeds and lists |

## The check before the second release

The promises were listed afresh from the brief, the invariants and the manual, and then compared with the checks. Five had no check under faults, or one that couldn't fail.

| Gap | Now |
|---|---|
| `hints-only` passed with a child that never leaves a silent parent. One spoiled agent of 14 is seldom the one that a child waits for | `bad-parents` spoils every possible parent before the children start. With that same change to the product, 9 reads took over 15 s, and the check failed |
| No list was ever wrong, only stale or damaged | `wrong-lists` |
| No node was retired, or replaced under an old pin | `retire` |
| No file over 1 MiB was ever patched, so no block was reused | Two are patched every second, and a run fails unless the stores reuse 1 MiB |
| `status` wasn't asked | `outage`, and a clean report at the end |

`bad-parents` at first didn't count if a store had evicted meanwhile, since a cold read may fairly be slow. On a synthetic source one always has, so it now always counts.
The package's test leaves out `bad-parents` and `wrong-lists`, which are long and judge by the clock. Clients on separate machines had no crowds; they now meet by the clock.

### A store that took itself for the whole site

The first run (btrfs, seed 3675014062) failed `pinned-stays` on one read. It came 0.8 s after all catalog nodes had been wiped, and was told that an evacuated block was gone.
Wiped catalog nodes list a store only once it has enrolled again. The first to do so owned every block, found no other store to search, and passed on the source's refusal. The window
lasts as long as the other stores stay down. With two of three down, a test lost 7 files of a pin. The fault had passed in every earlier run, because its own probe reads only after the site has settled.

| Option | Verdict |
|---|---|
| Call nothing gone for a minute after the catalog nodes start | It doesn't cover a store that is down for longer |
| The same for all of the grace after a restore | Reads under a broken hold would hang for a day |
| Put the list of stores in the witnesses' record, and have the leader enrol them | One store's certificate could then enrol any address, and a stale record would bring back retired stores |
| Each store keeps its own list, and still searches those that a new epoch lacks | Chosen, and the only one built. It costs one small file. Nobody can retire an unlisted store, so it is given up after a pin lifetime |

A store whose own disk is lost together with all catalog nodes has no list, and can still answer too soon.

### Each recovery with each long-lived state

A script set up five states at once, on btrfs: an evacuated pin with no view, a pin that only a queued job names (with stand-ins for `squeue` and `scontrol`), a saved reading list,
a file whose blocks had been reused, and a mount. It then overwrote their files with size and mtime kept, made one recovery, waited out the pin lifetime, compared every byte, and looked for leaks.

| Recovery | Result |
|---|---|
| `source.dir` wiped or restored; each store wiped or restored in turn | All right |
| All catalog nodes wiped or restored | All right, but an ended name gave a new tree, since no witness knows ended names. The manual now says so |
| All six nodes retired in turn; two catalog nodes and a store retired as dead | All right |
| An upgrade from 0.1.0, also with `source.dir` wiped | All right |
| A takeover, after `source.dir` and every hold were deleted | The evacuated pin was whole. Cold files of the others gave `EIO`, and `status` named those jobs |
| `source.dir` and all catalog nodes wiped, or restored, at once | No wrong byte, but replication stopped at the first number that a lost pin also had, and `status` said that it would catch up. Ending the pins and `dismiss` mended it. Left so, with the steps in the manual: no copy of those trees exists |

A patch of 100 bytes to a file of 24 MiB cost about 0.3 MB on the link after each recovery that left a working site. Six of the recoveries were repeated on the `directory` driver, without evacuation, with the same results.

One ordinary user then tried 40 commands against another's pin, mount and private directory. Each was refused, with the same answer for names that exist and names that don't.
With the link cut, 16 views that each left 500 read-aheads waiting added 200 MB to the agent, and another user's job still read hydrated files.

The changelog's upgrade was followed on daemons that 0.1.0's `init` had set up, under a running job. The job and the mounts came through. But feeds stayed off, as no step restarted the agents after
their config changed, and an old `mount --subtree` still showed a private directory to another user. Both are steps now, as is building the Slurm plug-in.

### Runs that a stalled machine spoiled

These ran on a 32-core machine at load averages of 500 to 800. Synthetic seed 2838826553 failed `recovers`: a crowd took 141 s, of which 70 s went on three reads in a row. In that same minute a store
reported a stuck write, another run's catalog nodes lost their majority, and an unrelated test's read timed out, so the machine's disk is the likely cause. A `directory` run (seed 3017798697) failed `hints-only` while the machine was out of memory.
No limit was changed. Without such stalls, crowds there still took up to 80 s, most of it for a cold stream on a link that look-ahead and evacuation kept full.

### The last runs

All had the code of 4637c53, and each ran once. On one machine three ran side by side, at load averages of 170 to 600, and passed all 17 checks. There one fault of each kind took all 12 minutes,
so a second set had only `--faults kill,pause,partition,one-way,link-cut,power-loss,full-disk,wipe,old-disk,flip-bits,wipe-worker,burst`, for 7 minutes.

| Source | Seed | Faults | Checked calls | Longest call | Longest wait after healing |
|---|---|---|---|---|---|
| synthetic | 4055172038 | 29 | 2,841,557 | 23.5 s | 16.9 s |
| btrfs | 2804012581 | 30 | 3,041,895 | 47.5 s | 6.0 s |
| directory | 1118551657 | 30 | 4,155,777 | 60.0 s | 3.5 s |
| synthetic, second set | 4085752608 | 90 | 3,587,403 | 23.6 s | 13.9 s |
| btrfs, second set | 4293870702 | 171 | 4,818,603 | 24.2 s | 3.1 s |
| directory, second set | 1599447088 | 152 | 6,158,859 | 28.3 s | 5.5 s |

The waits of 14 and 17 s weren't traced, as a passing run keeps no record. A running site of 0.1.0 was upgraded on btrfs and on `directory`. Its mounts, open files, running jobs, named and ended pins, holds and
hydrated files came through whole, as did an evacuated pin on btrfs. Two tries were repeated, because the script had stopped the agents before its job had started.

One fix followed (a0ed34c), and the check ran again on it with every kind of fault, for 8 to 9 minutes. btrfs and `directory` had new seeds, and the synthetic source the one that a stall
had spoiled. All 17 checks passed in each: 110 faults and 11.5M calls. The longest call took 53 s, behind a bad front, and none waited over 5.2 s after healing.

**Separate machines.** Ten virtual machines (AMD EPYC) were set up by `farsnap init`. The source had 2 cores, was 60 ms and 1 Gb/s away, and changed 2,000 of 100,000 files (seed 598818) every 2 s. Five of 2 cores
were stores of 4 GiB, which the load kept full, and three of those were also catalog nodes. Four workers of 4 cores had seven agents each. For 640 s, 16 recorded clients walked and streamed, and 24 more (`--crowd`) made a burst
every 20 s, with look-ahead in every second one. Each worker also kept starting short jobs with `farsnap run`. One pin was evacuated beforehand. The agents' directories were on disks that a power loss spared.

First came 41 random faults in 300 s: 27 power losses that dropped unsynced writes, 9 partitions (4 one-way) and 5 pauses. Then all five nodes lost power with the link cut. Then the leader's machine was destroyed, and replaced
by an empty one 50 s later. Last, all five lost power again, the three catalogs were wiped, and the other two stores stayed down for 25 s.

The judge checked 6,448,096 calls and 46 GB on 198 snapshots, and passed every check that it can make. It excused 90 read timeouts, and the longest call took 14.1 s. Lists brought 2.8 GB and files' feeds 3.8 GB, and
workers passed on 5.4 GB. Scripts checked the rest.

| Promise | How | Result |
|---|---|---|
| `applied-stays` | 291 acknowledgements, polled at the source, against 2,104 short jobs | None was older than an acknowledgement or an earlier job, and none failed |
| `no-starting-over` | The source's log | No second scan. Seeds weren't counted |
| `hydrated-stays` | 842 files were read just before the link was cut, and by a restarted agent on another machine after the power loss | The same bytes |
| `browses-offline` | A new pin, and a walk of the whole tree, with the link still cut | It opened 7 s after the restart. The entries were only counted |
| `pinned-stays` | The evacuated pin's 804 files, after the wipe and at the end | The same bytes. The first reading waited until the two stores were back |
| `true-status` | `status`, during the cut and with the node destroyed | It named both. Once it also called the busy replacement unreachable, 25 s after its start |
| `no-crash`, `no-leak` | Exit statuses and logs; `status` after the last job | No daemon ended by itself. No pin, one hold and no evacuated data were left, and `verify` found every node sound |

An earlier run of 8 minutes (seed 1873460021) had 30 random faults, the cut and the destroyed node, and passed with 4,795,989 calls.

One change came after all of these: a0ed34c has the source remember how far free space has fallen. With it, runs of 2 minutes with `--faults kill,power-loss,link-cut,full-disk,evacuation,break-holds` passed on
synthetic, btrfs and directory (seeds 624711215, 2680972183 and 1018469717): 90 faults and 2.2 million calls.

## Runs before release 0.1.0

These had 14 checks, and the read path of that release.

### The last run on separate machines

Ten virtual machines (AMD EPYC) ran commit fb1dd3d for 11 minutes. The source had 4 cores and was 60 ms away. Six of 4 cores were stores
of 2 GB, which the load kept full, and three of those were also catalog nodes. The tree had 300,000 files (seed 752327635), and 6,000 changed every 2 s.

Three workers of 8 cores ran 36 recorded clients. Every 10 s, 18 of those read the shared files in one order, and so used
trails and relays. Six kept one view throughout. `lab burst work` added 18 mounts every 30 s, and each worker kept starting short jobs with `farsnap run`.

There were 26 power losses, which dropped unsynced writes, 10 partitions (3 one-way), 5 pauses, two killed agents and a destroyed
node, which was then replaced by an empty one. Three times all six nodes lost power and came back with the link cut, once with the source.

The judge checked 4,669,676 calls on 158 snapshots, and passed every check that it can make. It excused 250 timeouts and 23 calls under ended pins.
The 22 bursts had no wrong answer and no failed worker, and none of 2,639 short jobs failed. The rest was checked beside it, with
[a scratch build](#under-a-burst-with-full-stores) of the clients:

| Promise | How | Result |
|---|---|---|
| `applied-stays` | 228 acknowledgements, polled at the source, against 1,880 attempts to open a view | Held |
| `no-starting-over` | The source's and the nodes' reports, polled | One scan, and one seed across the link |
| `browses-offline` | A new pin and a walk of the whole tree after each blackout | Every entry was right. The pin took up to 4.2 s from the restart |
| `hydrated-stays`, with the link cut first | A pin's blocks on all disks, listed before and after, and then read | Twice none was gone, and all 131,456 read |
| The same, with the power lost under full load | The same, and files fetched until the power went | All 538 from the last 5 s read. Of 52,746 listed blocks 34 were gone; the stores were evicting until the power went, and evicted nothing after |
| `no-crash` | Exit statuses and logs | No daemon ended by itself |
| `no-leak` | `status` and `pins`, 90 s after the last job, which was the pin lifetime | No pin, and one hold |
| A catalog node and a store are dead | The leader's machine was cut off for 25 s. Later it was paused twice, restarted and destroyed | Calls stalled for 4.0 s at most, and views opened in 2.5 s. Only views with a 2 s read timeout had errors |
| The majority is lost | A second such machine was then cut off for 25 s | Running jobs went on, after stalls of up to 6.1 s. New ones waited |

These have changed since fb1dd3d, and their promises were checked only on one machine, in the runs below:

- Streams read from both holders, and a lone view gathers after look-ahead.
- A reader with neighbours waits for a slow store's digests.
- Stores ask all others from behind a full window, hand over only copies first when retiring, and report more repairs.
- Blocks that one store refers to another have their own share of its window (b434618).
- Even a full window takes one referred block for each job (759bbe0).
- On btrfs, `status` says when `follow` matches only older snapshots (0c166f3). The runs don't use `follow`, so only its test covers this.
- The source looks up a diff's former names in one pass. Bulk reads of a catalog leave its cache sooner, and segments are compressed with a smaller window.

In an earlier run, a deployment on seven virtual machines followed the manual, with the Debian package, a btrfs source of 64,030 entries and
no systemd. Every daemon was then upgraded and restarted under jobs that checked their files' hashes. Three long jobs read 2,835 files without an error, and none
took over 1.3 s.

### The long run

These seven ran once each at commit feaba12, with `GOMAXPROCS=4`, on 24 cores of a 32-core AMD EPYC machine. Nine checks ran at once, at load
averages of up to about 310. Each view has look-ahead on or off at random.

```sh
farsnap lab check --source S --seed N --for 13m30s
# seeds 10704 and 10713 add:
#   --faults kill,pause,partition,one-way,link-cut,power-loss,full-disk,wipe-worker
```

| Source | Seed | Faults | Checked calls | Longest call | It waited through |
|---|---|---|---|---|---|
| synthetic | 10701 | 284 | 3,744,922 | 25 s | A long round with a killed store and the source on an old disk |
| synthetic | 10702 | 249 | 3,951,897 | 32 s | A blackout of 33 s |
| synthetic | 10703 | 224 | 4,198,909 | 30 s | A long round without the source, and at once a short one |
| synthetic | 10704 | 562 | 2,306,909 | 26 s | A long round with its agent paused |
| **synthetic** | | **1,319** | **14.2 million** | | |
| btrfs | 10711 | 232 | 5,174,988 | 24 s | A long round with its agent killed |
| btrfs | 10712 | 245 | 4,861,910 | 32 s | A blackout of 35 s |
| btrfs | 10713 | 457 | 3,168,193 | 26 s | A long round without the source |
| **btrfs** | | **934** | **13.2 million** | | |

Each run passed all 14 checks. Of the calls, 47,306 failed, each for an allowed reason, and 36,284 of those on destroyed workers.
None waited over 2.8 s once the faults had healed. All 29 evacuations finished. Five broken holds cost no read, and weren't counted as faults.

### With streams, bursts and retiring stores

The synthetic runs were beside the long run, at feaba12, and the btrfs run was at 6b1c445. They used [a scratch build](#reaching-the-newer-code) of the checker. It has five stores, and retires and
empties one under other faults. Its clients also read up to 48 MB of a large file in order, and on a synthetic source the whole shared set.

| Source, seed | Also | Faults | Stores retired | Checked calls | Bytes | Blocks from second holders |
|---|---|---|---|---|---|---|
| synthetic, 10731 | 300,000 files, and every 30th diff changes 100,000. Neighbours. 20 bursts of 10 library clients | 258 | 18 | 1,164,856 | 81 GB | 21,709 |
| synthetic, 10732 | Every kind of fault. Stores' windows of 1 MiB, not 240, so that they fill | 153 | 12 | 1,372,080 | 129 GB | 15,674 |
| btrfs, 10633 | Every kind of fault. Three files of 12 MiB; 6 minutes | 122 | 10 | 910,627 | 25 GB | 2,197 |

All three passed all 14 checks, and the bursts had no wrong answer and no failed worker. Seven of the stores were retired with the link cut, and what had
been read just before still read. All four evacuations of seed 10732 finished, in 7 to 33 s.
Under the bursts, a retirement took up to 26 s and a wait for repairs under 20 s.

A call under a pin that has just been ended can wait long. The longest in seed 10633 was such a `stat`, of 32 s.

### Shorter runs at 759bbe0

Six runs cover the change that lets a full window take one referred block for each job. They were shorter than [the long run](#the-long-run), with `--for 8m`.
They ran once each, side by side, on 18 cores of the same machine, at load averages of up to about 420. Each passed all 14 checks.

| Run | Seeds | Faults | Checked calls | Longest call | Longest wait after healing |
|---|---|---|---|---|---|
| synthetic | 10801, 10802 | 268 | 4,074,565 | 24 s | 2.1 s |
| btrfs | 10811, 10812 | 255 | 4,726,321 | 26 s | 0.5 s |
| As seed 10731, with 12 bursts | 10831 | 126 | 608,471 | 7.5 s | 7.5 s |
| As seed 10732, with windows of 1 MiB | 10832 | 117 | 764,703 | 19 s | 11 s |

No burst failed. In seed 10832, 1,031 of 5,726 referred blocks entered a window that was full. With the usual windows, in seed 10831, none of 4,096 did.

## What each fault does

The manual only names the kinds. `read-errors`, `unmount`, `slow-way` and `restore-site` came later, and [have their own entry](bugs/checker-hid-faults.md).

A round has up to six faults at once, and lasts up to 4 s. One in 25 lasts 23 s, which outlasts the keepalives. Only one
node loses confirmed data at a time, and its copies are restored before the next.

| Kind | What happens |
|---|---|
| `kill`, `pause` | `SIGKILL` or `SIGSTOP` to the source, a node or an agent |
| `partition`, `one-way` | Relays hold back what a machine sends, or is sent, or both. On healing it arrives late, or its connection ends |
| `slow-source` | `strace` delays each of the taker's reads by 20 ms. New snapshots must arrive, and a job reads cold files. The delays overlap, so only the scripts `reads/small-reads-starve-*` have a disk with a queue |
| `link-cut` | The emulated link passes nothing |
| `lose-machine`, `lose-rack` | With the link cut, a catalog node goes with its disk, and so does one store or every store of its rack. A new name must start, and what was read must read again |
| `cut-rack`, `most-stores` | A rack is cut off, or all stores but three witnesses are killed. A new name must start |
| `power-loss` | A node's ext4 is stopped without flushing its data or journal |
| `full-disk` | A file takes all of its free space |
| `wipe`, `old-disk` | A node or the source comes back with an empty disk, or with one from earlier in the run |
| `flip-bits` | Up to eight bits flip in its files, while it runs or not. It is then restarted, and a store is verified |
| `wipe-worker` | An agent loses its mounts and its directory, and its pins are left to lapse |
| `move-pool` | Only on ZFS: the source is killed and its directory emptied, and its pool is exported and imported |
| `burst` | A crowd of 14 mounts and four library clients, each on its own pin, reads 300 small files in one order and then 34 MiB of one file. Every second crowd has look-ahead |

Each of the rest has a round to itself.

| Kind | What happens |
|---|---|
| `bad-front`, `bad-parent` | The agent that leads a crowd, or one that is seen to feed another, is killed, paused or made to crawl |
| `bad-parents` | Twelve agents finish a crowd's reading, and are all killed, paused or made to crawl. Only then do the other two and the library clients start, on the same pin |
| `wrong-lists` | A crowd leaves a list. In every saved list, a third of the blocks are then swapped and a third made to name contents that never were. The crowd runs again |
| `outage` | A store, a catalog node and the source are killed or paused, until `status` names all three |
| `retire` | Under an evacuated pin, each catalog node is retired, dead or alive, and returns empty. A store is then retired, and it and another lose their disks at once |
| `break-holds` | `farsnap holds break`, for the oldest hold or for all. An old pin's files are then evicted and read; the fault counts only if a read fails |
| `eviction` | A store restarts with 8 MiB; the fault counts once it has evicted |
| `evacuation` | The source gets a budget that nothing fits, or under `directory` loses most of its free space, for 25 s or more. Once an old pin is evacuated, its files are evicted and read |
| `restore-catalogs`, `wipe-catalogs` | After such an evacuation, all catalog nodes go back to before the pin, or are emptied. The link may be cut, and the pin may have no view. It is then joined by name and read |
| `blackout` | Files are read, the link is cut, all catalog nodes and stores lose power, and a new client reads the same files. Another browses a new pin |
| `all-pins` | A user makes pins until refused, and leaves them to lapse. Another must get one |
| `others-pin` | A user takes a name before another does, and then tries to join, share and end the other's pin |
| `huge-xattrs` | Not on a synthetic source: a file with 101 names gets 4.7 MiB of xattrs. A snapshot with it must arrive, and it must read |
| `abandoned-reads` | With the link cut, a job gives up 3,000 cold reads, and leaves as many in a mount's read-ahead. Another must read hydrated files on that worker |

## When each check fails

The manual gives only the promises.

| Check | Promise | It fails if |
|---|---|---|
| `one-snapshot` | A view is exactly one snapshot of the source, and never changes | A listing, an attribute or a "no such file" differs from that snapshot's; or one number names two snapshots |
| `right-bytes` | A read gives that snapshot's bytes, or waits, or fails, whoever passed them on | A read's length or bytes differ |
| `one-tree-a-job` | All workers of a job see one tree | Two views of a named pin differ in snapshot |
| `never-backwards` | Nobody gets an older snapshot after a newer, even after a restore | A pin is older than a view that any client had opened before the pin was asked for. Joining a live pin is allowed |
| `applied-stays` | An acknowledged snapshot is never lost | A pin is older than what the source had already had acknowledged |
| `no-starting-over` | Replication resumes after a crash | The source scans in full again, or the whole tree crosses again though not all catalog nodes were wiped |
| `hydrated-stays` | Hydrated contents survive restarts, and read without the source | A file that was read just before a blackout doesn't read after it, with the link still cut |
| `browses-offline` | Browsing and new jobs go on without the source | After a blackout, with the link still cut, a new pin doesn't open, or a listing or `stat` fails |
| `pinned-stays` | A live pin stays readable, through evacuation and the loss of all catalog nodes | A call fails without one of the reasons below |
| `jobs-start` | A new view opens, or waits | One fails, though nobody ended its pin and its agent wasn't killed |
| `hints-only` | A reading list or a feed can cost only time | The rest of a crowd doesn't finish in two minutes while its front or parents stay dead, paused or crawling, or its list is wrong. Or one read takes over 15 s behind `bad-parents` |
| `users-apart` | No user stops another, or joins or ends another's private pin | One of the users' faults has that effect |
| `true-status` | `status` names what is down, and nothing once all is well | It doesn't name all of an `outage` within a minute, or still has a problem two minutes after `no-leak` |
| `no-crash` | One node's fault stops no other | A daemon ends by itself, unless its own disk is full or damaged |
| `recovers` | No operator is needed | Two minutes after healing, a catalog node lacks a new snapshot or doesn't vote, a store is still repairing, a call still waits, or a client can't read a new view |
| `no-leak` | Retention ends with the jobs | A pin lifetime and two minutes after the last job, there is still a pin or more than three holds. Or, in two more minutes, a catalog node is never down to five trees, or a store still has evacuated data or more than its capacity |
| `enough-load` | The run meant something | It lacks 500 calls of each kind, three snapshots, or a kind of fault; or over a tenth of the calls couldn't be judged. Or under 1 MiB came from other workers, or by streams, lists or a file's feed to mounts or the library, with look-ahead or without; or, on a real file system, by reuse |

A call may fail, though never answer wrongly, only for these reasons. The report counts each.

| Reason | Which calls |
|---|---|
| `read-timeout` | Those of a view with `--read-timeout` that waited so long, and say so or give `EIO` |
| `unpinned` | Those of a named pin, once someone has asked to end it |
| `broken-hold` | Reads of a snapshot no newer than a hold that the operator broke, of files that the run's last snapshot has changed |
| `wipe-worker` | Those through the mounts of a worker that was destroyed |

## A needless scan after an old disk

At 02f498d, runs of 7 minutes on the synthetic, btrfs and directory drivers passed: 160 faults and 12.9M calls. At 0dd020b, runs of 4 minutes passed on
the first two. The directory driver's (seed 3017798697) broke `no-starting-over` once. Every other promise held in it.

The fault `old-disk` gave the source back its catalog of snapshot 2, when the destination was at 92. The source found none of that catalog's snapshots, and
began a full scan 0.25 s after it started. 0.13 s later the destination connected, and the source began to recover its catalog from it. So the scan races
the first word from a destination. At 800M files it would waste hours of the source's disks, if it ran to its end.

A source now hears from a destination before any scan: see [its recovery](source-recovery.md#no-scan-before-a-destinations-word).
