# A shared file waited in another user's queue

Found by a tester of crowds. Script: `e2e/bugs/crowd/shared-file-waits-in-anothers-queue.sh`.

One user had 400 cold reads queued. Another opened the last of those files, and waited 38 s for 1 MB.

**Cause.** The store merged the requests, and the block kept its place in the first user's queue at the source.

**Fix.** The store tells the source of each further user who is blocked on a block, up to seven. The block then has a place in each queue, and crosses once, at the earliest.

With both users on one worker the wait is as short.

**Shown by** `link.TestABlockThatTwoUsersWaitForGoesOnceAtTheEarlierTurn`.
