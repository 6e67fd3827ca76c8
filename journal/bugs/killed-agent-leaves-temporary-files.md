# A killed agent leaves temporary files

**Found by** a tester, as a lead. After kills of the agent, `views/` had hidden files that nothing removed.

**Cause.** A record is written under a temporary name, and then renamed.

**Fix.** An agent removes such files from `views/` and `pins/` at its start. Slurm's epilog removes those in `slurm/` after an hour.

**Test.** `TestARestartRemovesHalfWrittenRecords`.
