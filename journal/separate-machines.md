# Faults on separate machines

## The question

Is all that farsnap has confirmed really on disk? Every power cut so far was made on one machine, by a recorder that outlived it, and that stopped the daemons before it shut their disks down.
All daemons shared one kernel, one boot id and one clock, and the workers never lost power. Thirteen machines of two cores are the fewest that give each role its own: the source, three voters, four stores, a mirror and four workers.

## The answer

Nothing that was confirmed was lost, in 14 power cuts of builds that sync. The record can see a lost write: without two syncs it fails thousands of times.
But no run on separate machines got the judge's `HELD`. One had a stall on an overloaded worker, and two lacked an event that one forgery needs. Both are described below.

## The method

`record apart` (`e2e/record/README.md`) gives each machine a fixed part, and merges their records for the usual judge. The machines were virtual, with cores of varying speed.
The link had a round trip of 40 ms. The disks of stores and catalog nodes were capped at 1,000 operations a second, so a sync took about 10 ms. A cut drops what ext4 hasn't synced.
The source's btrfs was an image on such a disk. A file that is written every 20 ms without a sync showed that each of the 41 cuts of a machine in the main run dropped writes, on that btrfs too. Each life got a new boot id.

The usual load confirms little in a given second. So the source rewrites 64 files every second, and each worker pins them, reads 12, and leaves the rest to be evacuated.
Beside that ran loaders, plans, copies, orders, pooled disks, layers and `--results`.

## The main run, on ba688298

The machines of one cut went within 150 ms. Unless they were part of it, the workers followed within 0.8 s. All then started again with the link cut and the workers' caches erased.
Each cell has what was checked afterwards, how much of that had been confirmed in the last 5 s, and the age of the newest. Clocks differ by some tens of milliseconds.

| Power cut of | Files read again without the link | Pins read whole | Of those, evacuated | Snapshots that `wait` or `snapshot --wait` returned |
|---|---|---|---|---|
| All stores | 1,188; 136; under 20 ms | 42; 11; 78 ms | 39; 11; 140 ms | 99; 13; 150 ms |
| All catalog nodes | 3,181; 93; under 20 ms | 43; 11; 75 ms | 37; 6; 737 ms | 78; 14; 204 ms |
| The source | 2,758; 134; under 20 ms | 45; 14; 26 ms | 37; 11; 2.7 s | 79; 20; 105 ms |
| The whole site | 3,091; 159; under 20 ms | 47; 14; 96 ms | 39; 14; 1.6 s | 87; 16; 189 ms |

A file counts once for each pin, and may have been hydrated by an earlier one. The last column counts calls. The reads without the link took 2 to 6 s.
Jobs resumed the last three layers of each worker after each cut, 48 in all, of which the newest was saved 37 ms before its cut.

Jobs then lived through these, one after another, while the link lost 2% of its packets:

- 30 s in which a voter could hear but not send, and 30 s in which a store could send but not hear;
- a power cut of all stores, and one of all catalog nodes;
- 30 s with a store's and a voter's disks at 10 operations a second;
- 12 s in which the source couldn't send, and 25 s in which a store and a voter lost 15% of their packets.

All 355,817 calls of 4,915 views were checked against their snapshots, with 728 named pins and 2,289 evacuations, and no check broke. The longest wait that no fault explains was 9 s.
`verify` found both ends sound. The judge caught all 39 forged stalls, and every forgery but one: writes that go somewhere else than the `DIR` of `--results`.
The workers never listed that directory from outside a view. They do now, which has been tried only with 13 namespaces on one machine. That run held, and all 32 of its forgeries were caught.

## Can it see a lost write?

| The store's writes | The layer's `syncfs` | Cuts | Result |
|---|---|---|---|
| Direct and synced, as shipped | Yes | 6, and 6 in an earlier run | Nothing lost |
| Buffered and synced | Yes | 2: the stores, and all 13 machines | Nothing lost, in 101,129 calls |
| Buffered, not synced | No | The same 2 | `hydrated-stays` broke 2,853 times, `pinned-stays` 8,639 and `writes-stay` 26 |
| Direct, not synced | No | 3 of the stores | Only `writes-stay` broke, 46 times |

The last row was a wrong guess: removing the store's sync was meant to be enough. These disks keep direct writes through a cut, and the witness's frequent syncs probably commit the files' lengths.
So the shipped build's runs alone say nothing about that sync. The two buffered rows do, and `store.TestPowerLossCostsFullStoresNoBlock` loses all 255 blocks without it.
A disk that drops its own cache, or tears a sector, remains untried. No build was tried without the syncs of catalog nodes, witnesses or the source.

## The run that failed

The first full run lost nothing in 382,271 calls, but broke `no-stall` once, and one worker didn't finish its whole-tree reads before three of the four next cuts.
The stall was one listing of 1,240 links, with the attributes of each, which took 22 s. That worker had up to 36 jobs reading on two cores, and its host took over a fifth of the time that it wanted to run.
Its other listings took 15 to 176 ms an entry in those seconds, and this one 18, so it was slow and not stuck.

The checks of the last life had started together with the next life's load. They now come first, and the load starts when they have ended. No limit changed, but the peak of load is lower, and the main run had other machines.
