# A plan for a data set

**Problem.** A shuffled epoch of small files waits a round trip for each, so eight readers get 1% of the link. Look-ahead's regions were made for a program's start: they are listed in memory, paid from a budget of
2 GiB, and refused above 262,144 entries. A larger region was bought at the price of that budget, so its fill brought an arbitrary 2 GiB. An epoch of 16 GB took 7.4 times the link's time, and a job of 300 files moved over a GB.

## The design

A view that has waited for 400 cold files, over 2 s, sends them to the catalog node of the deepest directory that has a quarter of them. Misses that a region's fill is about to answer don't count.
The node walks the subtree once to find the set, and once more to fetch it, in the link's lowest class. The view only reports its misses and opens, four times a second.

| Question | Chosen | Not chosen, and why. None of these was built |
|---|---|---|
| A new kind of wish, or its own plan | Its own, beside the regions' in `meta/plans`. It keeps a cursor and 1,024 probes, whatever the set's size | A wish: an order has every block in memory, sorted, and tells each asker what has landed. A data set needs none of that |
| Which files | The misses are a sample. Files of their kinds and sizes, but for gaps in the walk of over 24 times the sample's median gap | The whole subtree: the test set and the tar file beside the images are common, and so is a job that reads ten classes of a thousand |
| When | After one miss for 256 files of the set | A time: one slow reader would set it off with 50 files. A share of 1%: that takes 13 s at 16 GB, where twice the link's time at 4 Gb/s leaves 33 s for that and for reading |
| How fast | A miss buys 256 files and an open buys one, and little can be saved up | A timeout for "unread": this needs no clock, and the same rule keeps a constant lead over a loader that goes by name |
| What counting may cost | 2,048 entries for each miss, and one core for all sets of a node | `Measure` without its limit: one stray miss at the top would walk 800M entries |
| Room | Each store follows its own order of eviction up to the first block that is still wanted. The plan asks again as it goes | Capacity less what is kept, as `warm` counts: that displaces running jobs. Free space: stores are always full |
| A set that doesn't fit | No plan, and the job is told | Part of it: half of a shuffled set only doubles 1% |

A store can't see in an account whether it was a warm's. It remembers which accounts have read a cold block themselves, and counts on their data once their pins have ended. All else is wanted for a day.
That is only in memory, so after a restart a store spares less.

The limits that went: a cold region is no longer bought for the price of the budget, but only if the budget can bring it. The bounds on a region's listing stay, since that is in memory. They no longer limit what a job can get.

## What we got wrong

**1. Class directories are regions too.** With 100 directories of 41 MB, a loader that stopped after 150 files had moved 731 MB: three misses fall in one directory by chance. Inside a data set, a directory now
needs its three misses close together. That left 70 MB.

**2. The first form of that rule looked only at cold misses.** Once the plan had landed some files, a hydrated miss bought the same fills, and most of the set came in the class that starting jobs use. The rule now goes by the region.
A region counts as hydrated again after 64 misses in a row that the stores could answer, so the view still takes batches into memory once the plan is done.

## Figures

`bench cold:40000,1Gbit`: 4.1 GB in one directory, for which the link needs 33 s. Eight shared cores of a machine with a load of 130 to 300, 60 ms, one copy, every page checked.
These are single runs. "Before" is 52287dc4. Each cell has the time, and the link's bytes over the set's.

| Job | Before | After |
|---|---|---|
| A shuffled epoch, eight readers | 41.5 s, 1.002 | 44.0 s, 1.002. An earlier form, under more load: 51.9 s |
| The first 10,000 by name, one reader | 97.7 s, 1.002 | 28.6 s, 0.36 |
| 320 files, eight readers | 4.0 s, 0.20 | 3.0 s, 0.019 |
| 100 files, one reader | 8.7 s, 0.23 | 6.8 s, 0.011 |
| 1,000 files, eight readers | 12.1 s, 0.44 | 10.1 s, 0.31 |

So at this size the epoch gains nothing: the old budget, with twice what the job read, already covered the set. PyTorch's `DataLoader`, with eight workers on 100 directories, took 41.5 s before and 40.8 s after.
The machine had no room for a larger set, so **the target's 16 GB at 4 Gb/s has run only in the simulator**. Its files compress 2.8 to 1, so the link needs 12 s there:

| Simulated, 100 KB files, 500 MB/s | Before | After |
|---|---|---|
| An epoch of 160,000 | 79 s, 6,247 cold waits | 47 s, 1,954 |
| An epoch of 320,000 | The simulation didn't end in time | 94 s, 3,864 |
| 320 of 160,000: contents that crossed | 5.8 GB | 0.06 GB |
| 1,600 of 160,000 | 6.6 GB | 9.5 GB |

The burst, simulated, made no call about a data set. Its p99 was 24.0 s before and 23.9 s after with 185 workers, 25.9 and 26.2 s with 60 and Mixed, and 11.3 and 11.2 s with one.
Five real mounts took 20.8 and 12.8 s before, and 13.8 and 19.1 s after, which shows only the machine's load. Those runs were before the two points above.

## What stands in the way

- **The plan and the epoch hardly overlap.** Until nine tenths have landed, most of a reader's time goes to the rest. So an epoch takes the evidence, the link's time, and then a hydrated pass. With 280,000 files of
  3.5 KB at 400 Mb/s, a `DataLoader` had them in the stores after about 37 s, and ended at 144 s. 300,000 of 8 KB took 150 s, where the link needs 49. So twice the link's time needs hydrated reads at the link's rate. Only the job's order avoids that.
- **A job that samples over one file in 256, and over 400, does set it off**, since until then it is an epoch's start. It takes the idle link for as long as it goes on.
- **A set of under 3.75 GiB can still be taken for a program**, and filled after one wait for each 60 MB.
- **`warm` is in the same class**, so a plan and another user's warm share the link equally.

## Three cliffs

| | Cause | Change | Before | After |
|---|---|---|---|---|
| 50 zip archives of 5 MiB | A long file counted only if it was read in one run from 0 | It counts at seven eighths, in any order, unless it is a library | 7.6 s | 2.0 s |
| One value from each of 300 records of 1 MiB | The rest came after waits for a fifth of the file, and from its start | A reader that only goes upwards is judged by what it has passed, and gets what lies ahead | 16.7 s, 300 MiB | 2.6 s, 286 MiB |
| `bench pool:4` with default settings: bytes from the stores in epochs 2 and 3 | The pool began 30 s into a view, and a block on its reader's own disk never reaches its home | It also begins once the job has read 12 MiB of data from the stores | 74%, 54% | 4.2%, 1.5% |

Lists, fills and what a program reads while it is being loaded don't count toward those 12 MiB, which is what keeps a start out of the pool. A start with disks wasn't timed again.
A scan that touches under a fifth of its blocks still waits for each. Predicting its stride would end that, and wasn't built.
