# A source of several machines

**This is a design. None of it is built or measured**, except that [`serve`](source-packages.md) needs no catalog or ledger.

## The problem

Every cold byte comes from one process. Killed for 30 s, it took a burst from 9.4 s to 41.8 s. At 5 Gb/s a core for random data and 1.3 for text, 100 Gb/s needs 20 to 77 cores.
The aim is that any machine which sees the snapshots serves reads, that reads go on within 2 s when any one dies, and that one command moves the taking of snapshots.

It applies only to shared file systems, so to `directory` and a later `command` driver. A btrfs or a ZFS pool is on one machine.

## Roles

One machine is the *taker*. It takes snapshots, owns the holds and answers `Sync`, as today. Each is also a *reader*: a `link.Server` over a `serve.Files`.
`source.machine` names a machine. A config without it is a single source, and nothing below applies.

## How a reader finds a stub's file

| Option | Verdict |
|---|---|
| Ask the taker for each file | Reads stop with the taker, and it still does the work of each small file |
| The store sends the path | Stores have no tree, so each cold file costs a call to a catalog node, just when those are busiest. A store could also name any path |
| Open the catalog's copy in the second place | No disk of its own, but each lookup is a random read of the shared file system, and a save deletes files under it |
| **Follow the taker's catalog with `transfer.Receiver`, as a mirror does** | It costs 60 bytes an entry on each reader. The code exists, and a handover needs that catalog anyway |

With each change, the taker streams its `serve.Holds`, and each hold's path and identity. A reader saves them, so that it can restart while the taker is down.
It opens by path, and compares size, mtime and ctime with its catalog. After each read it compares the ctime again, and looks for the snapshot's identity, since a removed snapshot can read as zeros.
Copies, images and CephFS also need the manifest's checksums of blocks, so those travel too. Until a reader has a hold's, it doesn't serve from it.

Old word is harmless: a stub never names two contents, and a released snapshot fails those checks. So a reader needs no lease.
Its `Holds.Incomplete` is always set, and it passes on no `ErrUnreadable`. It answers `doubted`, and the store asks the taker, who alone says "gone".

## Stores

`SyncReply` lists the readers, and `Site` passes them on, so `destination.source` needs only to reach any one machine. A store has a session with each, and ranks them for a block by `model/place`'s hash.
That keeps a stripe's reads, and the stores that want it, on one page cache. Each session gets its part of the store's connections.

A reader that is silent for a second while it has tickets loses them to the next in rank, and gets none until it answers a probe. The store cancels them first, and a second answer is ignored, as it is today.
A second allows for ten round trips, and leaves one for the retry. A reader that is merely busy still sends receipts, so overload moves nothing.

## One link, several schedulers

| Option | Verdict |
|---|---|
| The taker grants each send | A round trip for each batch, and it stops with the taker |
| Equal parts of the cap | One busy reader would get 1/N of an idle link |
| **Readers tell each other, every 100 ms, what each class and user has queued and sent** | Each takes the cap in proportion to its queue, and charges its fair queue for the others' sending. A silent reader's part returns after a second |

The windows need no agreement, since each is sized from the delay that all of them cause. Whether they share that delay evenly must be measured. Readers that are cut from each other, and not from the stores, can exceed the cap.

## Handover

Starting a second source beside a paused one isn't safe today, by reading: the first may wake, and run `release` on a snapshot that the second holds.
A lock on the second place would stop that, but an open file keeps a site from unmounting, and a paused holder never lets go.

So the second place, which all machines must share, has a folder for each *reign*, named by a rising number and the taker's name. `farsnap handover`, on the new machine:

1. Makes the next reign's folder. `mkdir` of the number decides between two at once.
2. **Renames `.farsnap-given-N` out of the last reign's folder into its own.** This is the commit point. If it is interrupted before, it is run again.
3. Copies the roll and the records of the holds, and starts as after a loss of `source.dir`, but with its catalog. Every hold is in doubt until each destination has listed its pins.

A taker gives a number by renaming that same file within its own folder. Of the two renames only one succeeds, so the old taker gets no further number, however long it was paused, and the new one knows the last.
Its late writes land in a folder that nobody reads. **Unlike a single source, it offers nothing while the place hangs.** That is the price of never using a number twice.

A check before `release` can't be made atomic with it. So the taker first renames the hold's own marker within its folder, from `held` to `releasing`, and step 2 moves the `held` markers too.
The new taker runs the release of each `releasing` one itself, and never adopts that snapshot again. A late release then ends only a hold that nobody has.

`SyncReply` carries the reign, and catalog nodes ignore a lower one than they have seen. A deposed taker goes on as a reader, and refers callers to its successor.
With the manifests that it has been sent, the new taker needs no walk but that of the next snapshot.

Handover isn't automatic. That needs a majority among the source's machines, and without a taker only new snapshots wait.

## Order of work

1. Readers of trusted snapshots, the stores' ranking and `lab up --readers`. That ends the stall in a burst.
2. The shared cap and shares. Until then, refuse `link_rate` with readers.
3. Manifests and checksums, and a trial on CephFS.
4. Handover, with `lab check` pausing the taker between each two of its steps.
