# A failed touch hung a threaded program

The tester of the read path found it. A program that catches `SIGBUS` hung for good once a touch timed out, and so did `ps`.

**Cause.** The agent listed `/proc/TID/map_files` before it answered. A fault's last try holds the lock of the mappings, another thread waited to write them, and the agent queued behind that. Naming the file, giving way and waking a deaf thread all did so, the last also in the keeper.

**Fix.** `mappedFiles` is the only reader of that directory. It lists in the background, once at a time for each process and 64 at most, and nobody waits for it over 200 ms. Each caller has a safe answer without it.

**Test.** `TestAFailedTouchEndsWhileAnotherThreadMaps`.

**Cost.** Such a failure takes 200 ms longer, and names the file without its path.

At first, giving way compared only inode numbers. An overdue mapper in another mount could then cost a second touch its timeout. It compares the mount again (`TestAnotherMountsMapperIsNoReasonToGiveWay`).
