# Deciding what to evacuate

## How many snapshots

The design study found that per-snapshot exclusive bytes undercount (30 MB against 80), because data
that two holds share is in neither's figure. Choosing enough old snapshots to cover the excess by
those figures would evacuate far too many. So the source names all of its pinned holds while it is
over budget, the destination evacuates only the oldest, and the source measures again before it names
any more. Figures from before a release are never acted on.

That still took one pin too many in `TestEvacuationStopsAtTheBudget`, under the race detector. The
oldest hold failed once, the evacuator went on to the next two, and they freed little because the
oldest shared their data. A hold is now passed over only after it has failed four times.

## A head that moves

An evacuation may take hours, and a hold can move only to the current head. Starting again for each
new head would never end, so each pass covers only the changes since the head of the pass before.
The failure above showed that this needs those heads' trees, which reclaiming had dropped. They then
stayed on the leader while an evacuation ran. Both this and the choice of one snapshot at a time were later replaced; see
below.

## Stores that are full

The stores fetch a batch before they know whether it fits their share. With batches of 8,192 blocks a
refusal took over 90 s under the race detector, and up to a gigabyte would be pulled for each attempt.
Batches now start at 64 blocks and double.

## A busy source starved it

With a snapshot every second, the checker twice waited two minutes for an evacuation. Reading the code gave four causes,
and mending the first alone would have left the others.

| Cause | Now |
|---|---|
| A hold could move only to the head of that moment, so a pass had to end before the next head. Meanwhile the leader kept the tree of every head | A pin first claims the head as its next hold, in a transaction that depends on the head. The pass then has all the time it needs, for one more hold and one more tree |
| Holds moved one at a time. Each would land on another head, so their number would never fall | A round moves all that are due to one snapshot |
| One hold went for each measurement, while jobs may pin a new snapshot more often | The driver says what each hold is the last to keep. Those figures add up, unlike exclusive bytes, so the source can say how many of the oldest must go |
| Any release voided the measurement, and a busy source always has one under way | What a released hold reached is subtracted. That is a lower bound, so it can delay an evacuation but not cause one |

Holding back the head until a pass ends would have been less code, but lets evacuation stop replication. It wasn't built.
`TestABusySourceDoesNotStarveEvacuation` has a snapshot every 100 ms, and files that take 500 ms to open. It fails at
35e4e7e. A version that pinned a small subtree passed there too, since a pin eventually has nothing left to lose.

The free-space floor had the fourth fault in another form: it waited until btrfs had freed every released snapshot, which
takes 30 s. It now waits only for those released before it began to wait, unless later ones could be enough.

## At scale

`BenchmarkEvacuation`: 5 million synthetic files cut to 1,000 bytes, and 300 jobs on 100 snapshots that are 10,000
changes apart. One process, a 16 MiB catalog cache, single runs on 14 cores at a load average near 65.

| | A pass for each slice (35e4e7e) | One pass for all |
|---|---|---|
| Evacuating all 100 holds | Not done when it was stopped after 12 minutes | 89 s |
| Moving the 300 pins past a million changes | Not reached | 45 s |

The first walked from each changed file to the root once for each slice. The second goes from each hold to the next, so
it reads each change once. It reads all versions of a file's links in one seek, and climbs through a cache of directories
with a range of snapshots in hand. I had expected to walk each slice against the set of changed stubs instead, but that
costs the size of the slices for each head.

What is left is one goroutine reading the catalog, about 47 µs a change with that cache, so a diff of 3 million takes half of
a five-minute interval. Key ranges could share it out, at the expense of listings.

The profile also showed stores checking all of a pin's kept blocks again each time it gained any, which grows with the square
of a job's length. They now check the new labels, and all of them only after a store has come, gone or found damage.

## Long runs of retention and evacuation

These figures were in the manual. They are of the code as it was when they were taken.

On one 32-core machine that other work was loading, with real processes:

| Run | Result | Command |
|---|---|---|
| An outage of 72 snapshots on btrfs, each overwriting all of a 3 MiB tree, with the source killed nine times | 4 holds at most; 219 MiB written, and the file system grew by 9.1 MiB | `go test -v -run OutageOnBtrfs ./internal/source` |
| 300 jobs pinned across 100 snapshots on btrfs, then 100 more, with nodes killed throughout and a store wiped at the end | Back under the budget with 20 holds; every job read all of its slice rightly | `go test -v -run EvacuationOnBtrfs ./internal/source -pinned-snapshots 100` |
| 12,000 snapshots on btrfs, each overwriting 1% of 20,000 files, with five jobs alive | Sampled every 250: the file system used 89 to 106 MiB, a catalog node 34 MiB, its catalog 1.7 to 2.4 MiB and the store 0.1 to 1.1 MiB. `source.dir` took 6 to 12 MiB once its history was full, after 550 snapshots. A listing took 11 to 74 ms as the machine's load varied. In a run of 2,000 on a quiet machine it took 38 ms at first, and 19 to 28 ms from 500 on | `go test -run '^$' -bench ManySnapshots -benchtime 1x -timeout 70m ./e2e -snapshots 12000` |
| 300 jobs on 100 snapshots of 5 million synthetic files, cut to 1,000 bytes each; both sites in one process | All were evacuated in 67 s, and then moved past a snapshot of a million changes in 32 s | `go test -run '^$' -bench Evacuation -benchtime 1x -timeout 30m ./internal/node` |
| 200 interruptions of a transfer, on a synthetic source | Every job read rightly, and only the head stayed held | `go test ./internal/node -run RandomInterruptions -interruptions 200` |
| A job reads three times the stores' 64 MiB | No error; files that one other job had read or warmed stayed hydrated | `go test -run ThreeTimes ./e2e` |
