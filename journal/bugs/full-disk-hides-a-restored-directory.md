# A full disk hides a restored directory

- **Found by** the tester of the layers' fixes. The fix of [restart-hides-a-restored-directory](restart-hides-a-restored-directory.md) left it.
- **How it shows.** While `agent.dir` is full, a script moves a saved directory away, another node writes a file at that path, and the script moves it back. The disk gets room, and the agent is restarted before the next copy. The job succeeds, and `DIR` keeps the other's file.
- **Cause.** The log in `layer/renames.go` dropped the records of a failed write, and those that a slow disk made wait. The next witness couldn't tell that any were missing.
- **Fix.** The log keeps each name's last rename in memory. After a failed write it tries to write the whole file afresh, four times a second.
- **Tests.** `TestRenamesAreLoggedOnceTheDiskWorksAgain` and `e2e/bugs/layers/full-disk-hides-a-restored-directory.sh`.
- **Cost.** One more map entry for each renamed name. An agent that dies before its disk has room again still takes those renames with it, like [one that never heard them](dead-agent-misses-a-restored-directory.md).
