# Which stores have a block

## The problem

Release c593eaaa ranked stores by their names alone, and gave a block to the first two. With three machines of four
stores, 27% of blocks had both copies on one machine, and one dead machine lost 32 of a pin's 300 evacuated files under
"all is well". A site with one store evacuated to that one disk. `e2e/bugs/stores` has a script for each.

Larger sites need more: repair that costs what has changed, a dozen disks in a store, small neighbours on one store, and
256 stores. This is one design for both. Steps 2 and 3 were built first, and the text up to [Groups, as built](#groups-as-built) is from then. Step 4 is in [store-disks](store-disks.md).

## The design

1. **A block belongs to a group.** `group` in `model/place` is all that the later steps know of it. Today each stripe is
   its own group. There will be 65,536, and files of one block will share theirs with the same run of 64 inode numbers.
2. **A group ranks all stores** by rendezvous hashing of their names. The first that is up is the owner.
3. **The second copy goes to the first of the stores that are furthest from the owner**: another rack, or else another
   machine, or else any.
4. **A store picks the disk** by the same hashing of the group, over its own disks. Nobody else knows of disks.

With a fixed number of groups, `Ring` keeps a table behind the same methods. A store then puts the group first in its
index keys, and keeps a count and an XOR of hashed IDs for each group. After a restart or a lost disk, two holders compare
those digests, and walk only the groups that differ. A join or a retirement walks only the groups whose row has changed.

Folding into groups moves 75% to 99% of the copies, once. So the site will name its grouping in the `Site` message, and
until every store has handed over, an owner will also ask the holders under the old one (`roster.likely`). An agent that
only knows the old grouping still reads, since any store forwards. Stores must change together, as they forward by rank.

## The options

`go test -run '^$' -bench Designs ./internal/model/place` places 1,048,576 blocks. Shares are counts. Times are for both
holders, from one run on four busy cores. "Names only" is c593eaaa's choice, timed through today's code. "Top down" draws
two racks or machines by weight and then a store in each. The last two rows of each site are step 3 with a table of groups.

| Site | Design | Copies too near | Fullest store over the mean | Copies moved at the upgrade | When a store joins | ns |
|---|---|---|---|---|---|---|
| 8 machines of 1 | Names only | 0% | 1.00 | 0% | 11.1% | 140 |
|  | **Furthest second** | 0% | 1.00 | 0% | 10.4% | 156 |
|  | Top down | 0% | 1.00 | 75% | 14.6% | 504 |
|  | 4,096 groups | 0% | 1.03 | 75% | 10.5% | 8 |
|  | 65,536 groups | 0% | 1.01 | 75% | 10.4% | 10 |
| 3 machines of 4 | Names only | 27% | 1.00 | 0% | 7.7% | 172 |
|  | **Furthest second** | 0% | 1.00 | 14% | 7.3% | 173 |
|  | Top down | 0% | 1.00 | 42% | 9.6% | 274 |
|  | 4,096 groups | 0% | 1.07 | 83% | 7.4% | 8 |
|  | 65,536 groups | 0% | 1.02 | 83% | 7.2% | 9 |
| Machines of 12, 8, 4, 4, 2 | Names only | 25% | 1.01 | 0% | 3.2% | 288 |
|  | **Furthest second** | 0% | 1.18 | 12% | 2.8% | 311 |
|  | Top down | 0% | 1.17 | 56% | 3.7% | 600 |
|  | 4,096 groups | 0% | 1.27 | 93% | 2.9% | 10 |
|  | 65,536 groups | 0% | 1.18 | 93% | 2.7% | 19 |
| Machines of 12, 2 | Names only | 74% | 1.01 | 0% | 6.7% | 208 |
|  | **Furthest second** | 0% | 3.50 | 37% | 3.8% | 207 |
|  | Top down | 0% | 3.50 | 37% | 3.8% | 216 |
|  | 4,096 groups | 0% | 3.52 | 86% | 3.8% | 10 |
|  | 65,536 groups | 0% | 3.50 | 86% | 3.8% | 10 |
| 4 racks of 16 | Names only | 24% | 1.02 | 0% | 1.5% | 475 |
|  | **Furthest second** | 0% | 1.02 | 12% | 1.5% | 425 |
|  | Top down | 0% | 1.01 | 56% | 2.4% | 672 |
|  | 4,096 groups | 0% | 1.24 | 97% | 1.4% | 9 |
|  | 65,536 groups | 0% | 1.06 | 97% | 1.5% | 15 |
| Racks of 24, 16, 8 | Names only | 38% | 1.01 | 0% | 2.0% | 461 |
|  | **Furthest second** | 0% | 1.26 | 19% | 1.7% | 426 |
|  | Top down | 0% | 1.25 | 41% | 2.1% | 536 |
|  | 4,096 groups | 0% | 1.31 | 96% | 1.8% | 12 |
|  | 65,536 groups | 0% | 1.26 | 96% | 1.6% | 9 |
| 4 racks of 64 | Names only | 25% | 1.03 | 0% | 0.4% | 937 |
|  | **Furthest second** | 0% | 1.03 | 12% | 0.4% | 1,193 |
|  | Top down | 0% | 1.04 | 56% | 0.6% | 1,517 |
|  | 4,096 groups | 0% | 1.71 | 99% | 0.4% | 9 |
|  | 65,536 groups | 0% | 1.13 | 99% | 0.4% | 13 |

A join moves exactly the new store's share in every design but top down, which moves up to 1.56 times that.

**Furthest second** was chosen. No owner changes, a site with one store a machine moves nothing, and the others move only
the copies that were too near. Top down balances no better, and moves 37% to 75%. Uneven sites are uneven under both: with
machines of 12 and 2 stores, the two must hold half of all copies. `doctor` warns of that.

Groups weren't built now. They would move nearly everything before the digests and the look-up under the old grouping
exist, and a full store takes no copies, so hydrated data would cross the link again. Moving twice costs the 0% to 37%
above. 4,096 groups are too few for 256 stores (1.71), and 65,536 suffice (1.13).

For neighbours, `-bench Layouts` (described at the end) has runs of inode numbers, in 65,536 groups on 64 stores. A stub
has no directory, and a rename keeps the stub, so the directory can't be the key.

| Small files placed by | Busiest store over the mean: median, worst | Calls a file, for 128 neighbours at a time |
|---|---|---|
| Each file, as today | 1.29, 1.36 | 0.434 |
| Runs of 16 inodes | 1.37, 1.62 | 0.059 |
| **Runs of 64** | 1.45, 1.78 | 0.015 |
| Runs of 256 | 1.92, 2.33 | 0.012 |
| Directory | 2.52, 3.04 | 0.008 |

Two stores need 0.016 calls a file, so runs of 64 bring 64 stores level with two. That assumes that a directory's files
have close inode numbers, and the CPU is yet to be measured on real stores. The burst's scattered reads gain nothing.

## The protocol stays at v2

The order of the stores is bit for bit that of c593eaaa, and a test has that release's output. An old agent finds the
same owner. Its hedge may go to a store without the copy, which costs only the hedge. The new fields are additions.
`upgrade/copies-on-one-machine-move-apart.sh` upgrades twelve stores under a mount on the old agent, and then loses a
machine with the source down. All 300 files read, and the source had sent 88 bytes of contents between its restart and the end of the mending.

## Evacuation

- Two machines are required wherever the staying stores have two. Two racks are preferred: a lost rack shouldn't fill
  the source. `status` has a problem until the copy has moved.
- While only one machine is up, repair still makes a second copy there, as it did before, but counts that as a failure.
  Without it, the loss of a machine and then a disk would lose data that survives today.
- A caller that settles for one machine says so, and a store that knows or remembers another refuses.
- With one store the move fails before it fetches anything. If the hold is already lost, or `kept_for` will delete it,
  refusing would protect nothing, so the pin gets its one copy.
- `status` has a problem from any change of the stores until each has checked its evacuated blocks. So it also has one
  briefly after a plain restart, when the disk might have been empty.

## Wrong guesses

- The first plan moved the far store up to second place in the order itself. Then the rank of two stores depends on a
  third, and two stores with different lists forward a request to each other, each joining the other's flight for ever.
  That was seen on paper. The price of leaving the order alone is one more hop when a store's stand-in is on its machine.
- "The owner has the block, so mending needs no link." In a rolling restart, 11 of 200 blocks crossed again. The likely cause is
  that the taker didn't yet know the owner, or found it down. A repair now names its holder, and the taker copies from that.
  Falling back to the source when that copy failed still gave 9, so the call now fails instead.
- "Repair converges, so old lists are harmless." About one run in 50 ended with a block unlabelled on one machine, and all stores settled.
  A store with the old list can prove its copy surplus on a store that has just mended. A proof now needs the same
  revision of the site at both ends, and a store gives none for a copy that it is shedding. Then 60 of 60 runs passed.

## Costs and gaps

- A cold miss asks one more store when the second holder isn't second in the order: "copies too near" above is the share.
- A full store takes no moved copy of hydrated data, since it might evict an only copy. There those copies stay near until
  they are evicted. Evacuated data moves as long as its share of the stores has room.
- A store's index is saved every 5 s while it changes, so that a crash keeps the marks that protect shared blocks. A log
  was ruled out in `base/pebbledb`. The extra compaction wasn't measured.

## Tests whose set-up changed

None was deleted, and no assertion was changed. These evacuate to a single store, and now set `accept_one_copy`: `up` in
`e2e/bugs/lib.sh` (for every lab), `try_up` in `e2e/bugs/zfs/common.bash`, `operator/lone-nodes-lost-files-wait-for-no-store.sh`,
`labtest.Up`, the rigs of `internal/store` and `internal/node`, the ZFS driver's lab, a small `lab check`, and
`e2e/record` (at every site, since one of its faults retires two stores of three at once). The default is tested by `stores/evacuation-to-one-store.sh`, `stores/one-store-keeps-the-hold.sh` and
`internal/store/machines_test.go`.

## Second reading

- **Set-ups.** `up` and the rig of `internal/store` accepted one copy at every site, so few sites with several stores ran on the default. Now only a site that starts with one store does.
  Those that need it because they come down to one ask for it: scripts with `ONE_COPY=1`, and four Go tests with `acceptingOneCopy`. `second_site` has one store, and had inherited the setting; it now sets it.
- **Two tests' assertions did change**, for other reasons than placement. `TestAStoreThatKnowsOfNoOthersAdvisesNoRetirement` expects the new remedy, `dismiss --stores`, and now also checks what its name says.
  `TestReadsGoRoundADiskThatStalls` lost two checks of `Stuck`, which went with the reserves.
- **Racks `b4` and `B4` were two racks**, though machines' names ignore case. Now racks' do too. No script had racks; `stores/copies-move-to-another-rack.sh` names them on a live site and loses one.
- **One machine passes for two** if one store gives its host name and another its IP address, or if only one sets `node.machine`. Placement does no look-ups, since all processes must agree, so each store now reports its kernel's `boot_id`.
  That replaced `doctor`'s look-ups (`stores/one-machine-passes-for-two.sh`). `/etc/machine-id` was rejected: machines from one image share it, and would pass for one.
  The price is that, after a reboot, such a machine counts as two until its last store has started, which takes no copies meanwhile.
- The problem in `status` after a restart, and the near copies on full stores, were left: the first is true until the check ends, and the second can be fetched again.

## Groups, as built

**Repair** compares the groups' digests, then the digests of parts of about 16 blocks, and then offers a part's blocks. The plan had no parts. But 64 GB of streams touch
most groups, so any restart would have cost a look-up for each block, at 12 µs, where listing one costs 0.2 µs. Evacuated blocks are asked about only if one of their two stores has changed,
unless some are off their usual stores. Their labels are still all read, and damage on a store still has it check all of its own.

**The upgrade** needs no field in the site, as was planned. A new store always places by groups, and says in its heartbeats whether it has handed on what it had. It does that by segments, not by groups,
since a walk by groups frees no segment until half of all is moved. A full store lends three quarters of its slack. An old store's forwarded request is refused, or the two orders could form a circle.
`upgrade/full-stores-regroup.sh` upgrades five full stores one by one. Three things were wrong at first:

- It lost 4 MB of hydrated data, and 5 to 7 MB after a first fix. Evacuated blocks moved as after a fault, which evicts. They now keep their old stores until all else has moved, even where a stand-in has a third label.
- A wrong block could move to a store that had had its recheck. Moves now wait for that.
- Full stores didn't finish, [since the move made second copies](bugs/full-stores-never-finish-moving.md). One whose new share is too large still fills its slack, and the rest wait until it evicts.

**Reclaiming** asks about the inodes whose versions a catalog node has dropped, which that keeps in memory, and about new arrivals. It still asks about all files at a start, daily, and when another node answers.
Every store gets the whole list, so that part costs the changes times the stores.

**Small files.** The stores' CPU for each of 40,000 cold files of 4 KB, in `warm` with two copies, less what they use when idle. Single runs, with all processes on three or four cores.

| | 2 stores | 64 stores | Copy calls on 64 |
|---|---|---|---|
| c593eaaa | 67 µs | 951 µs | |
| Groups | 57 | 334 | 36,071 |
| The source sends each store 256 KiB at a turn | | 365, beside other load | 22,754 |
| **Copies also wait 3 ms for their neighbours** | 86 | 210 | 3,772 |
| They wait 30 ms, if no reader is blocked (reverted) | 65 | 206 | 2,511 |

So 64 stores cost 2.4 to 3.7 times what two do, by which of those runs one takes, against 14 times before. **The target of twice is missed.** The guess that groups alone would do it was wrong: the source
served the stores in turn, a file at a time. What is left has a flat profile, with a tenth in Go's monitor thread, so some of it may come from 64 processes on four cores.

For the shared set of a burst, the busiest of 64 stores now has 1.36 times the mean, and 1.62 at worst, against 1.29 and 1.36. The synthetic source shuffles inode numbers within 4,096, so its directories should gain little.
Files of 64 to 256 KiB go in runs of 8, or one run could put 16 MB on a store. Tests that need small files on several stores now space their inode numbers:
`files` in `internal/store`, the routing tests, and `fill` in `e2e/bugs/stores` and `e2e/bugs/helpers/deployed.bash`.

## Earlier: which blocks share a store

Every worker of a burst reads the same files, so the store with the largest part of them sets the time. Stripes
began as 4 blocks on a guess, and the design study's placement by home directory had been dropped unmeasured.

`go test -run '^$' -bench Layouts -benchtime 1x ./internal/model/place` places the shared set of the 50M-file namespace
(20,000 files, 20,892 blocks, 245 MB of frames) on 64 stores, under 20 sets of store names. It counts, so the busy
machine doesn't matter.

| Layout | Busiest store over the mean: median, worst | Its share | Calls, a file at a time | Calls, 2,048 files at a time | Calls for a streamed GiB |
|---|---|---|---|---|---|
| Stripes of 1 block | 1.29, 1.36 | 2.0% | 20,719 | 640 | 4,001 |
| Stripes of 4 | 1.50, 1.68 | 2.3% | 19,769 | 640 | 1,024 |
| Stripes of 32 | 2.30, 2.84 | 3.6% | 19,604 | 640 | 1,024 |
| Up to 1 MiB by directory, larger files in stripes of 8 MiB | 2.52, 3.04 | 3.9% | 19,604 | 640 | 1,024 |
| **1 block up to 64 MiB, 4 above** | 1.29, 1.36 | 2.0% | 20,719 | 640 | 1,024 |

The last is in use. With 1,500 workers and stores that send 350 MB/s, the busiest store needs 21 s for the shared
set, against 25 s with stripes of 4 and 41 s by directory (computed from the shares).

Placement by directory was meant to save calls, and saves none here. A view fetches in the order of reading, which
leaves the directory after two files on average, so a batch of 2,048 reaches all 64 stores under any layout. It would
save calls for a job that reads one directory whole.

The 64 MiB is not tuned. Streams ask in steps of 1 MiB, which is why stripes longer than 4 save nothing.
