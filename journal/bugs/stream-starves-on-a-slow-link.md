# A stream starved for half a minute on a slow link

K24, shown by a tester of the remaining bugs. Script: `e2e/bugs/stores/stream-starves-on-a-slow-link.sh`.

On a link of 20 Mbit/s, beside an evacuation and one starting job's look-ahead, a stream got 16 MiB in 38 s, and reads of 1 MiB waited 8 to 14 s. That was against LINK3.

Each cause was a figure chosen for a fast link. The last column is the longest read of one or two runs, on a loaded machine, with that change and those above it.

| Cause | Fix | Longest read |
|---|---|---|
| Streams weighed 1.8 against look-ahead's 13 and evacuation's 15. Their ageing missed flows that were set aside for a store's window | Below 800 Mbit/s, the weights of streams and `warm` rise as the measured rate falls, up to sevenfold. Both go by counts of requests | 19 to 28 s |
| The first window of 8 MiB lay in the sockets for 3 s. That became the base round trip, so the window grew | Blocks that no job waits for start with 1 MiB, until a batch shows that more would cross soon. No window aims for over a second, [unless the path is that long](long-round-trip-closes-the-window.md) | 8 s |
| A read's own block queued behind the rest of its file's first 4 MiB | Those go in the file's order too | 7 s |
| A share that had been idle passed waited reads by 4 MiB | That credit falls with the rate | 6 to 8 s |
| Small batches passed the queue on idle connections, and kept the window at 1.5 s | A window of up to 8 MiB also shrinks for its mean round trip | 3 to 5 s |

The stream now gets 26 MiB in 35 s. The longest read is its first, for which the kernel asks for four blocks in turn.

**The cost.** Read-ahead takes one more round trip to fill a fast link after the source starts. On a slow one, starting jobs leave streams more.

Starting waited blocks with 1 MiB too failed two tests of the window, so they keep their 8 MiB until it has proved too large.

Tests: `TestASlowLinkLeavesStreamsAndBackgroundWorkMore`, `TestStreamsAgeWhileTheirStoreHasNoRoom`, `TestReadAheadNeverFloodsASlowLink`, `TestTheStartOfAStreamGoesInTheFilesOrder`,
`TestOnASlowLinkNewBackgroundWorkBarelyPassesAWaitedRead`, `TestSmallBatchesThatPassTheQueueDoNotSwellASlowLinksWindow`.
