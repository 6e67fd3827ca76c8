# What a starved machine showed

**Problem.** Three tests of stores and faults failed on a machine that lost a third of its cycles and shared a slow disk. Each was repeated on a few cores beside other work.

| Seen | Cause | Change |
|---|---|---|
| `keep --remove` hung for 10 s, and then found no rule | Its first attempt had committed, and waited for the witnesses. The second was refused as late, so the client made the change anew, with a new wait. That repeats for as long as the witnesses are slower than one attempt. The cause is by reading; the hang came in two runs of three | An attempt that finds its change made only waits for the witnesses |
| The check then repeated the removal for two minutes | It had killed a removal that had taken effect | One try, which has the two minutes |
| `keep --wait` never returned | A rule was kept only while no batch was out | A waiter needs only what the rule had when it began |
| Writes "stuck for over 6s" on all stores, and repair never ended | The limit was for a whole batch, which may seal a segment, create one, wait for eviction and sync. In 43 dumps from a slowed disk, 22% of the busy writers waited for room, and most others were in one of three syncs. Each verdict dropped the queue, refused cold reads and began a repair pass | The limit is for 6 s without a step, and the evictor's steps count for a writer that waits for room |
| A mended disk was never taken back | A probe had to take under 100 ms. In memory, on starved cores, it took 86 ms to 2.1 s, and idle peers have no pace that would show that | The best of three probes counts, and a quarter of the wait that condemned the disk is good enough, up to 400 ms |
| A laggard got blocks all the same | A second job's read makes missing copies again, and that sent it all the shared ones. The test saw it only if it looked over a second late: 5 runs in 8 | A laggard is told of the reader, and given nothing |
| A failed check ran for half an hour | It went on through all 50 faults | It ends at the first violation that the lab sees itself |

## The crowd that took over two minutes

Its front crawled, but that wasn't why. The front had waited 74 s for one cold file before the fault, and all 18 others then waited together, a second or more for each cold file.
An earlier fault had left the source a budget of 1,000 bytes, so the crowd's pins were evacuated at the link's rate, into stores that were full. The slower a crowd, the more of that it brings.

**Wrong guess:** that only the disk was at fault. With all disks in memory and about half a core, it failed in the same way. With three cores the others took 38 s.
The limit stays, so each run of the check needs about two cores of its own. A waited read on a starved machine still shares its cores with evacuation.

## Tests that were wrong

| Test | It depended on | Now |
|---|---|---|
| `TestLostFilesThatAreReadInTurnDoNotWaitForTheBudgetOfRepeats` | 200 reads in 45 s, which took 22 CPU-seconds under the race detector, with no hot spot | 30 reads, a tick of 4 s, and 16 s for a repeat. It had let one read in five wait for a repeat, and lets two of the 30. With a tick of 1 s it missed the old bug |
| `TestALossIsReportedThoughTheSourceIsSlowToConfirmIt` | A race between a source that takes 1.5 s and one that counts as hung after 1.5 s. It took 2.3 to 6.6 s, and once over 45 | Hung is 15 s. It took 3.9 s in each of four runs |
| `TestColdBlocksGoRoundALaggardAndCrossOnceWithTwoCopies` | A mended disk in Go's memory, whose probes timed the race detector: 2 runs of 6 still failed with twelve sites on three cores | The laggard has real files. Its probes take 1 to 110 ms there, and 6 of 6 pass |
| `TestAnEchoIsListedNoLongerThanItsBasis` | A disk so slow that tidying didn't move the basis first. In memory, 12 of 400 cases failed | Tidying is paused: none of 800 |

## The record

`e2e/record` has starved daemons and slow disks (`of-speed`), and plans and copies (`-clones`, `under-plan`). Stopping a process or freezing a file system in fits needs no cgroup or device mapper.
It never evicts a copy's original, since the judge can't tell which hydrated files that would take from other pins.

## A retirement that took over 45 s

`TestFullHeirsDropSecondCopiesAndNoOnlyOne` failed once, while test processes stood still for 20 s. About 300 runs showed no hang. Under the race detector the retirement takes 0.7 s; on starved cores it took up to 39 s, and kept moving.
The wrong guesses were a loop of puts and thinning, the collector, and other tests in its process. Handing over to the heirs side by side is untried.
