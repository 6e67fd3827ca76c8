# What Similar wastes

**Problem.** [The full storm with Similar](where-the-time-goes-with-turns.md) took 2.5 times the plain one. Its stores spent 2,950 CPU-s against 390, views took 92 GB of regions, and look-ahead carried 6.0 GB where the environments are 2.0.

## What a log of every fill, guess and wait showed

40 mounts, six environments of 330 MB and a link of 600 Mb/s, on six shared cores. The cores were full, so only counts mean anything.

| Found | Change | Before | After |
|---|---|---|---|
| **The other 4 GB are ready jobs' data.** A loader's share of a slice is a region too. Its plans had the environments' class and their line, and its guesses ranked as waited reads. No copy missed | Look-ahead outside the place where a job read its first 64 MiB is in the lowest class, and passes the line | 2.9 GB above streams, beside 0.26 of environments | No such plan did. All 99 fills were told apart rightly |
| **Fronts without the region read it file by file**, for as long as they stayed within 2,048 blocks of the taker | Such a front follows again once it is eight blocks behind | 19,700 waits for hydrated files | 1,400 and 2,200, with the first form below |
| **A plan that waits its turn comes in guesses.** Each cold miss brings 4 MiB, a few blocks to a call and ahead of the plans whose turn it is | No guesses while all of a view's plan waits | A quarter of the environments' blocks, in 7 s | Not counted apart. All guesses fell from 428 to 174 |
| **The 92 GB are the racers.** Thirty crowds of the storm's sizes have 64, and each takes 1.4 GB | The site has six racers in all, and each list one at least | 64 takers, by arithmetic | About 30 |
| **A take asks for whatever has landed**, which among 56 stores is a few blocks to a call | Landed blocks gather for 200 ms, or until the plan ends | Found by reading | Not timed alone |

Look-ahead on data now also takes only [the room that the stores can spare](data-sets.md). A subtree that has a program or a library is exempt, as is a small one at a job's start: without those a job would wait a round trip for each of thousands of files.

## Figures

32 cores, 5M files and seed 7, in turn. No answer was wrong. Similar has eight environments there. These had the first form of giving way, and the plain ones the borrowed weight too. Their host was noisy.

| 60 mounts | b2be9bfb | Now |
|---|---|---|
| Similar: job p99, s | 53.6, 39.9, 38.1 | **34.1, 30.6, 32.9** |
| Regions taken, GB | 23.6, 26.3, 29.3 | 19.8, 14.5, 13.4 |
| The stores' CPU-s | 350, 311, 299 | 266, 224, 225 |
| Plain: job p99, s | 26.7, 19.7, 18.4 | 17.0, 18.9, 22.3 |
| Plain, 5 mounts | 10.8, 5.1, 5.1 | 7.3, 6.8, 5.3 |

So Similar takes about 1.75 times the plain burst, and **misses the target of 1.5**.

The simulator now plays Similar. Its loaders have no regions and a call costs its stores nothing, so it can't show most of these gains. With 1,500 workers, in single runs, a store served 8,600 to 9,500 calls with `Coarse` 40.
With `Coarse` 10 that fell from 13,300 to 9,000, and the bytes that it sent from 1.9 to 1.5 GB. **The simulated p99 didn't move**: 77.9 s before and 82.6 after, with a full link.

## What we got wrong

- **More weight for look-ahead** ([the patch](look-ahead-borrows-weight.patch)). Beside streams and waited reads it had about half of the link, and not an eighth. The simulated p99 was 105 and 88 s against 83, and the median job 65 s against 38.
  A copy is charged only its referral, so with more weight the copies take the source's time from first reads. With 600 workers the p99 was 68 s against b2be9bfb's 75, and the median 52 against 35.
- **Giving way by reporting as a follower.** That also demoted a front which was ahead by a few blocks, and `threaded-cold-fronts-hold-their-pins-reads.sh` took 54 s. Now only a front that has been passed gives way, and it took 2.2 and 6.0 s.
- **Telling a start by its earlier fills.** A follower has made none, so a crowd whose program was cold only in part would have yielded.
- **Leaving files of over 1 MiB in the stores.** They are 29% of a region and half are read, which would spare the stores 2% of what they send. The misses for them would earn new fills. It was taken out untimed.

## What stands in the way

- **A front's cold file of over 1 MiB queues behind all first reads.** The wait also takes the block out of its plan's class. In the simulator one held 275 workers for 38 s, and others took 5 to 8. The real storm's workers each had one file of 4 to 9 s.
  The block should keep a place in both queues, as one that two users wait for does. This is the next step.
- **Ready jobs take two fifths of the link** from first reads after 30 s, when streams' floor rises. In the simulator they pulled 4.8 GB beside 6.3 of first reads.
- **A taker still takes twice what it reads, and a copy costs the stores what it did.** Only another environment's list could tell which half is read.
- **On full cores a front waits for the scheduler** at each file, and passed as few as 40 a second.

**The full storm showed no gain from any of this**, and perhaps a worse tail: see [the last table](where-the-time-goes-at-the-end.md#similar).
