# After an agent's restart, a process behind a lookup can't be killed

**Found by** a tester of the clients. With the catalog node down, two processes looked up one name, and the agent restarted. The second was still there 20 s after `SIGKILL`.

**Promise.** One that waits behind another's lookup dies within a few seconds. The manual excepts only `mkdir`.

**Cause.** The new agent takes each lookup that the kernel sends again for one that may have had its `ESTALE` (`internal/worker/fusefs/unlock.go:179`), so it never sends that one back.

**Script.** `e2e/bugs/clients/restart-keeps-waiters-unkillable.sh`. d25255d has it too.

**Fix.** Before it sends lookups back, an agent writes whose they are to `views/ID.walks` (`fusefs/walks.go`). The next agent reads that, and may send back any other. **Test:** `TestAProcessBehindALookupCanBeKilledAfterARestart`.

**Cost.** While `agent.dir` takes no writes, no lookup is sent back.
