# A user's subvolume killed others' jobs

The tester of suspected bugs found it. A job that ran `find` above it was killed.

**Cause.** Every failed lookup or listing counted as a failed read.

**Fix.** An error at a gap fails a job only if nobody but root or the job's user can have made that gap. Otherwise the call fails, and the job gets one line. A btrfs snapshot doesn't say who owns a nested subvolume, so the agent goes by the owner and mode of its directory. For a mount it goes by the mount point.

**Test.** `TestAGapFailsNoJobIfAnotherUserMayHaveMadeIt`.

**Cost.** A job that ignores errors can succeed without the files of such a gap, as it can without those of a closed directory.
