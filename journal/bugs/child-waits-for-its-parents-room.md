# A child waits for its parent's room

Script: `e2e/bugs/slurm/child-waits-for-its-parents-room.sh`.

A Slurm job waited for one that it had submitted, whose `--farsnap-warm` waited for the room that the first one's inputs took.

**Fix.** No hold waits for another job's end. See [the queue's journal](../input-queue.md#what-we-got-wrong).
