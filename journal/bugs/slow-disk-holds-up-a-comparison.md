# A slow disk holds up a comparison

**Found by** `TestEveryPromiseHoldsThroughFaults/directory`, with the fault `slow-source`, which adds 20 ms to each read. Script: `e2e/bugs/source/slow-disk-holds-up-a-comparison.sh`.

One snapshot took 40 s and the next over 80, so too few changes arrived in two minutes. No answer was wrong, but `status` said "no progress". The fault was then wrongly left out for `directory`, and is back.

| Cause | Fix |
|---|---|
| Each snapshot read both versions of every file that was younger than `doubtTime`, or had a new ctime | On btrfs, files with the very same extents aren't read. That is the btrfs driver's own proof, and needs root |
| Other files were read one block at a time | The reads double up to 4 MiB, and start again after a hole |
| Manifests had Pebble's blocks of 4 KiB, about 1 KiB on disk, which a walk reads one after another | Blocks of 32 KiB |
| Each round ends by reclaiming, whose bulk cursor has no cache. It read each block of 2 or 3 KiB by itself, and one of them 1,274 times | It reads 64 KiB ahead (`catalog/bulk.go`) |
| Only emitted files counted as progress | So do the driver's `Steps`. `status` has a note on a round that is late |

The first two fixes alone changed little in a short run. A trace then showed that 663 of 1,535 reads went to the manifests. With those mended the whole test still waited 78 and 120 s, nearly all for reclaiming, which only a long run reaches. So both of the first guesses had missed the main cause.

**Tests.** That test, `TestAComparisonMakesFewReads`, `TestABulkCursorReadsManyBlocksAtOnce` and `TestASlowRoundIsNamed`.

**Cost.** Up to 128 MiB of buffers while large files are compared.
