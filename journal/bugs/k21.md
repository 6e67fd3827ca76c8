# K21: long reads after a store's fault

**Found by** the soak, and again with its seed, 1878837408: a read took 10.4 s after a store's restart, and another **52 s**, soon after a store was paused for 10 s. That failed the run in its eleventh minute.

**The trace.** A build that logged each block's way through the stores and the source's queue ran the soak with only stores killed and paused. With 300 streams on 800 Mbit/s, a job gets
about one block a second, and its read-ahead queues at the source for up to 30 s. Each block that passes the one that it waits for costs it a second.

It showed two causes.

1. **A block that two stores ask for lost its place.** The source sends a job's blocks in the file's order, by an index that had one request for each. After a pause, the store and its stand-in have both asked.
   Once the stand-in's was sent, the owner's was in no index, and waited for its turn among all of the job's read-ahead. One such request queued for 39 s while 16 later ones passed it, and its reader waited 8.7 s.
2. **A stand-in fetched what the job had already read.** A call for read-ahead counted as unanswered until its last block, so the stand-in was asked for all of it. Full stores had evicted the second copies,
   and those blocks came first in the file's order. Four of them made a read take 7.8 s.

**Fix.** The index keeps every request for a block. A store names each block of read-ahead as it is done, and a stand-in is asked only for the rest. That adds a field to the protocol, and the blocks' ids to those replies.

**Tests.** `link.TestABlockThatIsAskedForTwiceGoesInTheFilesOrderBothTimes`, `site.TestAStandInIsAskedOnlyForTheReadAheadThatIsNotDone` and `store.TestReadAheadIsToldWhichBlocksAreDone`.

The read of 52 s didn't recur under the trace. The first cause would explain it.

**The soak again**, with that seed and both fixes, passed its 30 minutes on a busy machine: 4,789 jobs checked 406 GB. The longest reads after a store's restart and its cut were 2.8 and 4.2 s.
After a pause it was 7.2 s, which is still over the promised 5 s for a store's fault, on a link that gives each job a block a second. One read of 9.3 s came in the minute after a catalog node was cut off, and wasn't traced.

## A second trace

`e2e/bugs/stores/paused-store-stalls-streams.sh` pauses three stores in turn under 16 streams, each of which has a turn at the source every 2.1 s. Its longest read took 11 to 18 s, and 2.2 s without the pauses.
Traces of it and of the soak showed six more ways in which a fault wasted a stream's turns.

| Cause | Fix | Test |
|---|---|---|
| A store that resumed and its stand-in both fetched each block | A copy from the other ends the fetch | `store.TestAnotherStoresCopyEndsAFetchOfItsBlock` |
| The store that resumed fetched what the job had read meanwhile, and that came first in the file | After a silence of the source, it looks on the likely holders | `store.TestAStoreThatWasAwayFetchesNothingThatItsStandInHas` |
| A stand-in's new requests weren't sorted, since they hadn't queued | A job that has queued lately is sorted | `link.TestAStandInsNewRequestsGoInTheFilesOrderToo` |
| A block that two jobs wanted waited in the queue of the one that was behind | It has a place in up to eight more | `link.TestABlockThatTwoStreamsWantGoesInTheOrderOfEach`, `store.TestAStreamsBlockWaitsInTheQueueOfEachJobThatIsAboutToReadIt` |
| The stand-in's window filled with later blocks | Calls wait in the file's order, and a block that has been passed may go over the job's share | `store.TestAStreamsCallsWaitForRoomInTheFilesOrder`, `store.TestAFullWindowTakesABlockThatItsStreamsLaterOnesHavePassed` |
| Until the stand-in asked, the job spent its turns on later blocks | The stand-in's request gives it one turn back | `link.TestAStreamRegainsTheTurnThatPassedAFailedStoresBlock` |

With the first four, the soak's seed ran for eight minutes with four pauses, on a busy machine. The longest read after each took 3.7, 3.1, 3.0 and 2.8 s. With only the first and the fourth it was 4.8, 6.7 and 4.1 s.
With all six, and periods of 40 s, it was 4.2, 3.3 and 3.8 s. That run also had a read of 5.4 s before any fault, while its 300 jobs' starts came first on the link.

**What failed.** A read that had waited 2 s soon after a fault asked again as `waited`. The kernel's read-ahead made most blocks such reads, and that class serves jobs one after another, so one read took 54 s.

**What was left.** The script's longest read took 4.2, 4.7, 5.0 and 5.1 s in four runs on a busy machine, of which the last failed. Without the sixth fix it was 6.3 s in four runs of six.
The reader gives up on a paused store after 1.5 s, and the stand-in up to 0.9 s later, by its own count. That comes on top of the wait for a turn, so a stream that has one only every two seconds can pass 5 s.
The stand-in could take the reader's word that the owner is down. That wasn't tried, since a wrong word would have blocks cross the link twice.

## A third trace

| Cause | Fix | Test |
|---|---|---|
| The stand-in waited out its own timeout | A request names the stores that its reader finds down. The stand-in pings those, and agrees after 0.2 to 0.3 s without a byte | `site.TestAStandInIsToldWhichStoreIsDown`, `site.TestASuspectIsDownSoonerButOnlyIfItIsSilent` |
| After an earlier pause, two stores had asked for a block. It went to the one that was paused now, and no new request came to give the turn back | A store's stall gives it back | `link.TestAStreamRegainsTheTurnThatWentToAStalledStoreIfAnotherHasAskedToo` |

The first alone wasn't enough: the longest read took 3.9 to 5.2 s in nine runs. With both it took 3.9 to 4.2 s in ten, at load averages of 100 to 300. The soak wasn't run again.

**Cost.** The protocol has one more field. If a reader is cut off from a store that also leaves a ping unanswered for 0.2 s, a block may cross the link twice.
