# The ninth user of a block waited in the others' queues

**Found by** a tester, as a lead, and shown by the workers' fixer. Eight users had the same 400 cold reads queued. A ninth opened the last of those files, and waited 36 s for 1 MB. Script: `crowd/ninth-user-waits-in-others-queues.sh`.

**Cause.** [An earlier fix](shared-file-waits-in-anothers-queue.md) gave a block a place in eight users' queues at most.

**Fix.** The limit, `pb.MaxAlso`, is now 1,024 users, and the ninth waits 0.6 s. The source still gives no such place once its queue is half full. **Test:** `link.TestTheLastOfManyUsersOfABlockHasAPlaceToo`.

**Cost.** A few bytes on the link, and an entry in the source's queue, for each user who waits for a cold block.
