# Labels by range

## The problem

Evacuation labelled each file for the exact set of pins that would lose it, a *part*. Versions' lifetimes give N²/2 such sets. Past 4,096 parts each pin searched and labelled
by itself, and past a million listed files each part searched the whole diff again. An evacuated pin also moved at every snapshot, whatever the budget, and wrote a label for each part.

Single runs on real processes, on four cores of a machine at a load average of 90 to 300. The first column is from an earlier day, on six cores and tmpfs. Trust the counts and CPU-seconds.

| | e58bbfc4 | Now |
|---|---|---|
| Whole-tree pins on 30 and 300 snapshots: the stores' CPU-seconds | 3 and 500 | 4.4 and 71 |
| What they keep, for 1.5 and 15 MB of files | 13 and 1,468 MB | 12 and 124 MB |
| The leader's memory | 71 and 2,450 MB | 81 and 131 MB |
| 3M changes under 292 subtrees | Unfinished after 408 s and 1,722 CPU-seconds of the leader | 98% after 303 s and 64 CPU-seconds, of which 32 searched |
| Later deletions that cross, under a budget of 1 TB | 104 of 104 MB | 0 |

Those runs came before the pacing and the sorted labelling below. The stores' cost grew 16 times for ten times the pins. Only the longer run includes their second look at each new claim, 10 s after it is quiet.
What is left is the stores' 150 to 240 µs for each small block, half of it in about ten looks into the index. Labelling in order, and reading by a location in hand, took a store's profile from 27 to 23 CPU-seconds for 144,000 files.

## What was built

**One search.** `divide` reads each change once, and spills the files to `extsort`. An error between two holds fails only the slices that pass there.

**One label.** A claim is a user, one subtree, and the newest snapshot that loses the block. The range's other end is free: a block's ID has the snapshot in which its version appeared.
So a round has about one claim, a *lot*, for each slice and subtree, and the rows are as they were. A store asks the catalog nodes for the newest pin within each claim that relies on it, and frees the rows that appeared later.
It reads only the labels that have such rows. One transaction answers, since a paged list of pins could miss both a model and its heir.

A version may appear long before it is moved into a subtree, and at first an older pin on that subtree then kept it for as long as it lived. So a claim also begins at its oldest member,
and such files get a lot of their own. An older pin that is between a lot's members, but moves in another round, can still keep them. If a lot's oldest or newest pin ends between two tries, the next labels it again.

**Old pins first.** A lot is sorted by the oldest snapshot that needs each file, and a slice has arrived when its beginning has. A batch ends early at the first such boundary, then after two more, then four.
Ending one at each would be N²/2 calls, and at none would let a newer pin's large file fail an older pin.

**Pace.** Lots give up their turn after 5 s, so all 292 were soon under way. Their calls waited for each other at the stores, passed their 20 s and were made again, which stalled that run for 40 s.
A round now has 32,768 blocks at the stores at once, and more only if no call has ended for 5 s.

**Rest.** Having been evacuated is no reason to move. That took more than the trigger: the source had named only the holds of pins on their own snapshots, so an evacuated pin would have kept its hold for ever.
It now names all. A hold that pins are only moving to is then in that list too, and no longer makes the destination take the list for an old one. An evacuated pin still leaves a broken hold.

## Options

| Option | Why not |
|---|---|
| A claim for each pair of first and last snapshot | Still N²/2 label files and syncs, of three blocks each |
| A range in each row | Repair, hand-over and twins would all carry it, and the ID has half of it |
| No move numbers: judge by the pin's hold and `copied_to` alone | No try would ever add a label. But a restored pin that says "I have given up" would free the only copies of the evacuation that it has forgotten. That needs an epoch in the label, and the numbers must stay for old labels anyway |
| One claim for a pin's whole set of subtrees | 300 jobs with `env` and a slice each would label `env` 300 times |

With the numbers, the rule for one pin is the old one, and each pin that took part falls within the range. So nothing is freed that the old labels would have kept. Two things differ:

- A pin that has been at rest since before the move doesn't count, or it would keep a neighbour's abandoned try. That holds only for moves since the last restart of all catalog nodes, which may have been a restore.
- An heir takes its model's record of moves, where old labels need `inherits`.

A store frees nothing of a claim that it has been asked to label since it put its question, and asks again. Two transactions can read one revision, so a new move could have an old one's claim.

## Tries

| Bug | Now |
|---|---|
| [Overtaken tries fill the stores](bugs/overtaken-tries-fill-the-stores.md) | An overtaken try keeps its number, so the next finds its labels. One that had only labelled again is given up |
| [An eviction between two tries](bugs/eviction-between-two-tries-loses-a-rescued-file.md) | What has changed is saved first, in a try of its own |
| [A restart leaves part of a rescue](bugs/restart-leaves-a-partial-rescue.md) | Left open here, and closed later by the witnesses. We expected ranges to end it, but the labels of a partial try and of a whole one that a restore has forgotten look alike under any name |

Saving the changes first broke `gapped-tries-fill-the-stores` twice. `copied_to` now rises early in a try, so its expiry could come during the try, which used up the one cut of the rest that follows.
And an overtaken try still added a set of labels for good.

## The model test

`TestNoNeededBlockIsFreedAndEveryOtherIs` runs the real evacuator, catalog, control state and two stores through pins, heirs, diffs, expiries, prunings, restarts, and tries that crash, lack room or meet an unreadable file.
After each step the stores release and evict all that they can, and what is left is counted. It passed on the old labels first. It has no restore, which `TestWhichPinsRelyOnARange` and the scripts cover.

It failed for each of seven planted bugs: a range off by one, forgetting a pin's arrival, its first copies or an heir's record, a receipt one snapshot early, abandoning an arrived move, and never trimming a label.

## Tests that went with the mechanisms

`TestAFileIsLabelledOnceForAllOfAUsersPins` and `TestEachPinKeepsExactlyWhatItsMoveWouldLose` became `TestWhatTheMovesWouldLoseIsLabelledOnceForEachUserAndSubtree`.
`TestEvacuationStopsAtTheBudget`, `TestAnEvacuatedPinOutlivesARestore` and the set-up of `unpin-drops-anothers-files.sh` had relied on a pin following the head.

`TestAPinThatHasLostFilesStaysAProblem/its_own` also relied on a pin that follows the head without a budget. It now sets a budget for its last step, and keeps its checks. Nobody else has reviewed that.
