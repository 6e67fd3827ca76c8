# An earlier agent undoes a chmod

- **Found by** the tester of the layers' fixes. It came with the fix of [nodes-short-names-are-lost](nodes-short-names-are-lost.md).
- **How it shows.** Two workers share a `DIR`, and one still has the agent of cbeea918. A job there only writes a log in a directory, which a job on the other closes meanwhile. Both succeed, and the directory is open again, with the other's result in it.
- **Cause.** `keyOf` in `layer/history.go` had changed, and the history's format hadn't. The earlier agent read the file, and found no mark of the chmod.
- **Test.** `e2e/bugs/layers/earlier-agent-undoes-a-chmod.sh`.
- **Fix.** Marks keep their keys, and only one that collides takes another. A new version of the format would have made that agent refuse the `DIR` instead.
- **Cost.** None beyond that of the first fix.
