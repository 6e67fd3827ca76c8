# Plans in turn

**Problem.** In the full storm with Similar the first worker was ready at second 57, and at second 25 all had read under 1.5% of the shared files.

## Where the time goes

A log of every fill and batch showed that **all plans end together**, and that a job hardly moves until its plan has. Ten plans of 140 MB began within 0.6 s, and ended within 0.4 s of each other.
At full size, five ended between 11.65 and 11.75 s.

The rest is arithmetic, since the storm wasn't run again. Its 27 environments are 1.15M blocks. [Batches](copies-in-batches.md) took about a third off the 240 µs and two fifths off the 2.2 ms that e58bbfc4 needed for each there.
On the 5 cores that the source got, and the 36 of the stores, that leaves **about 40 s for each**. So the first 50 s were work, and equal shares hid all progress while the workers and the link stood idle.

| Six environments of 1.4 GB, ten stores | µs for a block | Of which |
|---|---|---|
| Source | 110 to 118 | Compressing the new bytes 37%, look-ups 17, BLAKE3 9, making the bytes 8, sending 5, the queue 4 |
| Stores | 280 to 370; 530 to 620 with 24 stores | Writing and indexing 16%, sending 14, the index's reads 10, receiving 8, digests 7 |

## What was built

1. **A line at each catalog node** (`meta/plans/line.go`). Its plans have about 2.3 GiB on their way, where a block counts 32 KiB more than its length. Users take turns of 3 GiB, and so do each one's plans.
   A batch counts for 10 s at most, so a stuck one stops nobody. A few small plans pass. A front whose plan waits there gets no rivals.
2. **At the source, a user's jobs take turns with their look-ahead.** Otherwise the job that sends the originals pays for them, and every later copy passes it.
3. **A user's look-ahead has an allowance of its own.** Jobs that are ready now stream while others wait, and their waited reads would have left the last environments to rank as streams. Found by reading, and not timed.

`BenchmarkPlans`, on ten cores of a machine with a load of 200 to 400. These are single runs, so compare within a row.

| Seconds until the plans ended | First | Median | Last |
|---|---|---|---|
| Before, five environments, a user each | 11.7 | 11.7 | 11.8 |
| The same with 24 stores | 24.2 | 24.5 | 24.7 |
| Six, a user each: the line alone | 16.9 | 17.1 | 19.5 |
| With copies charged to their job in full (e2126852, withdrawn) | 5.8 | 13.2 | 18.7 |
| With turns among users too, shorter on a slow link (not kept) | 10.6 | 19.1 | 19.9 |
| Six, one user: the line and turns (**kept**) | 5.3 | 12.2 | 25.1 |

The last plan ends no sooner. The gain is that the other jobs start meanwhile.

## What we got wrong

- **Counting blocks.** The first line did, so small files of the next plans passed while the large ones of all piled up.
- **Charging a copy in full** ordered the plans of different users too. But beside a data set's look-ahead a copy would then get a twentieth of its former pace, and the last environment meets just that.
- **Turns among users** need a length that suits the link, and a source that is short of cores looks like a slow link. They also broke the test of users' equal shares. So **with a user for each job, the line alone orders plans, and does that poorly.**
- **The line may cost the stores some batching**: 620 µs against 530 with 24 stores, in one pair of runs.

Two small changes weren't timed alone. The source remembers four times as many listed files, and a store remembers the digest of a copy that it makes.

## No manifest

It would save the queue and some look-ups, which are a quarter of the source's cost at most, and none of the stores' hops or writes. The time is in reading, hashing, compressing and moving. So referrals stay.

## What stands in the way

- **The work is the same**: the targets of 40 and 200 µs are missed. Half of the copies are never read, but only a finished front knows which. Another environment's reading list could guess it by the names. That is the one step in sight that halves the cost of source, stores and fronts together.
- **A cold read beside plans** took 107 to 137 ms typically, with a round trip of 60, and 220 to 530 ms for the slowest 1%, before and after. The target is 250. It still makes three calls between stores.
- **On one machine, ready workers take the cores.** See [the fronts' figures](one-front-takes.md#figures).
