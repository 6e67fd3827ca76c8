# K21: long reads after a store's fault

**Found by** the soak, and again with its seed, 1878837408: a read took 10.4 s after a store's restart, and another **52 s**, soon after a store was paused for 10 s. That failed the run in its eleventh minute.

**The trace.** A build that logged each block's way through the stores and the source's queue ran the soak with only stores killed and paused. With 300 streams on 800 Mbit/s, a job gets
about one block a second, and its read-ahead queues at the source for up to 30 s. Each block that passes the one that it waits for costs it a second.

In the trace's read of 7.8 s, four such blocks were ones that the job had read 10 s earlier. A call for read-ahead counted as unanswered until its last block, so when its store failed,
the stand-in was asked for all of them. Full stores had evicted the second copies, and the source sends a job's blocks in the file's order, so those went first.

**Fix.** A store names each block of read-ahead as it is done, and a stand-in is asked only for the rest. That adds a field to the protocol, and the blocks' ids to those replies.

**Tests.** `site.TestAStandInIsAskedOnlyForTheReadAheadThatIsNotDone` and `store.TestReadAheadIsToldWhichBlocksAreDone`.

**Not shown.** The 52 s didn't recur under the trace, so it may have another cause.
