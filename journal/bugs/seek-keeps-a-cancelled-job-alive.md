# A seek keeps a cancelled job alive

**Found by** a tester of the workers' fixes. Script: `e2e/bugs/slurm/seek-keeps-a-cancelled-job-alive.sh`.

Two tasks of an array share a view, and have one large file open. The agent dies, and each seeks to the file's end, as a reader of zip files does. The second task is cancelled, and stays `COMPLETING`.
About a minute later Slurm drains the node, with "Kill task failed". With `--read-timeout 0` the task ends.

**Promise.** A waiting process can be killed (MOUNT9), and `scancel` works while the agent is dead (slurm.md).

**Cause.** [The fix for short reads](timeout-cuts-a-read-short.md) lets a large file's attributes expire at once (`announcesReads`, in `internal/worker/fusefs/whole.go`). For `SEEK_END`, `fuse_file_llseek`
then asks for them while it holds the inode's lock, and no signal ends another's wait for that lock. The code from just before that fix passes. d25255d fails too, but there both tasks sleep in their reads.

**Fix** (`internal/worker/fusefs/kept.go`). The seek uses only the kernel's copy of the size, which is still right. `fuse_change_attributes` drops an answer if the inode was invalidated after the request was made,
so one can be given with no knowledge of the file. The keeper gives it once a killed thread sleeps behind a seek. An agent that has forgotten the file gives it at once, or the same would happen with the catalog nodes down.

`SEEK_DATA` and `SEEK_HOLE` hold the same lock in any view, and need the file's entry. With a killed thread behind one, the keeper answers as if the file had no holes, which `lseek` allows.
An agent that has forgotten the file still has those two wait for a catalog node.

**Tests.** `TestAProcessBehindASeekCanBeKilledWithNoAgent` and `TestAnAgentThatKnowsNothingAnswersCachedReadsAndSeeks`.
