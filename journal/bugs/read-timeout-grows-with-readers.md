# Readers of one page timed out one after another (K38)

Found by a tester of the clients. Sixteen processes read one cold file under `--read-timeout 1s`, and the last failed after 17 s. The page's lock lets one ask at a time,
and [a request doesn't say](../read-timeout.md) since when its thread has waited.

When a read times out, the agent now notes all threads of the machine that sleep on a page (`fusefs/census.go`), each with its place and its counts of finished reads and
faults. A thread that asks for a failed page, is still in that call, and was noted a whole timeout ago, fails at once. So none fails early, and all fail after about two
timeouts. `TestReadersOfOnePageShareTheirTimeouts` shows both. Timing the block instead would have failed a newcomer at once.

The cost is a pass over `/proc` at a timeout, which is held to a fifth of one core.

Script: `e2e/bugs/clients/read-timeout-grows-with-readers.sh`.
