# An earlier agent undoes a chmod

- **Found by** the tester of the layers' fixes. It came with the fix of [nodes-short-names-are-lost](nodes-short-names-are-lost.md).
- **How it shows.** Two workers share a `DIR`, and one still has the agent of cbeea918. A job there only writes a log in a directory, which a job on the other closes meanwhile. Both succeed, and the directory is open again, with the other's result in it.
- **Cause.** `keyOf` in `layer/history.go` has changed, and the history's format hasn't. The earlier agent reads the file, and finds no mark of the chmod. By reading, it also drops `padded` when it saves the file.
- **Test.** `e2e/bugs/layers/earlier-agent-undoes-a-chmod.sh`.

Open.
