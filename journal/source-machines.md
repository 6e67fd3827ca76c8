# A source of several machines

## The problem

Every cold byte came from one process. Killed for 30 s, it took a burst from 9.4 s to 41.8 s. At 5 Gb/s a core for random data and 1.3 for text, 100 Gb/s needs 20 to 77 cores.
The aim is that any machine which sees the snapshots serves reads, that reads go on within 2 s when any one dies, and that one command moves the taking of snapshots.
It applies only to shared file systems. A driver takes part by being a `driver.Sharer`.

## How a reader finds a stub's file

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Ask the taker for each file | Reads stop with the taker, and it still does the work of each small file |
| The store sends the path | Each cold file costs a call to a catalog node, just when those are busiest. A store could also name any path |
| Open the catalog's copy in the second place | Each lookup is a random read of the shared file system, and a save deletes files under it |
| Follow the catalog, and open by path with checks of its own | A second way to read, and the next taker must walk each hold to get its manifest |
| **Keep `source.dir` a copy of the taker's: catalog, driver's state and ledger** | The same driver reads, with the same checks. A handover is a start on a restored backup, which the daemon already survives, so it needs no new case of recovery |

An old copy is harmless, so a reader has no lease. It never says "gone" or "unreadable". The copy leaves out holds that aren't ready: the next taker would sweep one that had been offered since.
Each manifest is sent whole, as the walk that made it is. A driver whose round costs only what changed must export only that.

## Stores

Each node asks all the machines for the list every second, and saves it. The first design passed it through `SyncReply` and `Site`, which needed a new version of the control state.
The price is that a node with an empty disk needs the machine at `destination.source`.

A block goes to a machine by its file's size and its stripe, so that copies meet where they can be seen to be the same. A data set of equal sizes would all go to one, so a machine with twice another's fetches is passed over.
A doubted fetch goes to the next machine, and round again every 2 s. So a store needn't know which is the taker.

## One link, several schedulers

| Option | Verdict |
|---|---|
| The taker grants each send | A round trip for each batch, and it stops with the taker |
| Equal parts of the cap | One busy machine would get 1/N of an idle link |
| Each charges its fair queue with what the others sent | Not needed, since each user's blocks are spread over all |
| **The machines with a queue split what the others leave, every 100 ms** | Three machines under a cap of 500 Mb/s sent 500 |

I feared that three windows, each sized by the delay that all cause, would overfill the link's queue. They didn't: see the table.

## Handover

A lock would never be let go by a paused holder. A look at a file, or a rename of a whole folder, is answered from an NFS client's cache. So one empty file, the token, lies in the folder of the present *reign*.
The taker renames it before each number, hold, release, answer to `Sync` and "gone". Its successor renames it into its own folder. The name has the last number, and the release under way, whose snapshot the successor then never holds.

- The first design had catalog nodes remember the highest reign. A rename before each answer makes that needless. A leader only drops the last offer before it speaks to another taker, which may release it.
- "Gone" needs the fence too, which that design missed: a woken taker lacks the newer snapshots.
- Each start of the taker begins a reign, so two machines with one config can't both take.
- **A failure:** the whole second place was at first in the reign's folder, and was inherited by hard links (8aa7d122). That took 0.09 s on a local disk, and 14 to 19 s on CephFS, where a lookup after a link waited for the metadata server's journal.
  Syncing each link left 11 s (the commit "Sync each link of a handover"). Now only the copy of the holds is fenced, and is copied. I expected that to end the wait. It still takes 4 to 10 s on an idle CephFS, but the number of calls no longer grows with the catalog.

Handover isn't automatic. That needs a majority among the source's machines, and without a taker only new snapshots wait.

## Figures

`bench/readers`, three runs on a quiet 32-core machine. The source's machines are real daemons on two cores each, with the `directory` driver on a random file in memory.
The stores are only their end of the link, and compare each block instead of writing it. No block was wrong.

| Machines | Gb/s, on loopback | Cores used |
|---|---|---|
| 1 | 11.3 to 13.3 | 2 |
| 2 | 23.2 to 26.2 | 4 |
| 4 | 41.3 to 46.1 | 8 |
| 8 | 67.2 to 72.2 | 16 |

So 100 Gb/s of data that doesn't compress needs 16 to 24 cores.

| Through 10 Gb/s and 60 ms | Gb/s | Slowest waited read | Share of a user with three times the other's requests |
|---|---|---|---|
| 1 machine of six cores | 9.3 to 9.5 | 0.24 to 0.46 s | 50% |
| 3 of two cores | 9.9 | 0.08 to 0.12 s | 50% |
| The taker is killed | 9.8 to 9.9 | 0.10 to 0.14 s | 50% |
| The taker is paused | 9.8 | 0.38 to 1.04 s | 50% |

On loopback that user got up to 73%. The other's 1,000 blocks were probably all being read or sent, so that it had no queue. The benchmark now asks for more with each machine. Two machines of one core, on a busy host, then gave it 54 and 57%.

Bursts of three mounts and 1M files, with two readers, on four cores of a busy host. Each fault lasted to the end. It came about a second before that, so few cold reads may have been left.

| Fault | p99 of three runs, in seconds |
|---|---|
| None, with a single source | 8.0, 4.2, 4.2 |
| None | 5.1, 10.8, 4.1 |
| The taker is killed | 4.0, 4.9, 4.1 |
| The taker is paused | 3.7, 5.1, 4.5 |
| A reader is cut off | 4.1, 5.2, 4.4 |

`lab check --readers 2 --source directory --rate 200` passed with kills, pauses, cuts and six handovers (seed 11). With every kind of fault (seed 12) it kept each promise, but failed `enough-load`: too few bytes came by pooled disks.

## Later finds

- [A late release](bugs/late-release-ends-the-next-takers-hold.md) ended the next taker's hold where names rotate.
- A taker that hung while it saved the catalog's copy deleted its successor's files when it woke, so the copy couldn't be restored (`TestADeposedTakerLeavesItsSuccessorsCopyOfTheCatalog`).
  It now deletes a file, and replaces the index or the roll, by a rename through a directory that its successor removes. That costs one rename for each, and wasn't timed on CephFS.
  Confirming the reign before each deletion would leave a gap for a pause. The reign's number in each name would need a new format, and a rename of every file at each start.
- A reader that was down during `pause` or `resume` undid it on becoming the taker. The record now lies in the reign's folder too, and that one counts.
- A reader whose mount hangs answers pings, and so kept its fetches. It now doubts all of its requests once reads hang and none has ended for a second.

On Ceph 18 with three machines and a round trip of 60 ms, 32 threads read 160 small cold files just after each fault. In one run the longest read took 0.12 s with no fault,
0.16 and 0.10 s with a reader or the taker killed, 0.83 and 0.88 s with one paused, and 1.20 s with a reader's ceph-fuse stopped.

## Left

- A deposed taker can still shrink the room beside the catalog's copy, or leave stray files there, until the next snapshot.
- A reader on which only some files hang, while others keep it busy, keeps those fetches for 10 s or more.
- The rate that evacuation can count on is the taker's alone, so it may start early.
- NFS and CephFS's kernel client are untested.
