# Old nodes ignored `--like`

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/old-nodes-ignore-like.sh`.

Before the nodes were restarted, `pin --like` pinned the newest snapshot and exited with 0.

It has the cause, the fix and the tests of [the node that missed the upgrade](missed-catalog-node-frees-evacuated-files.md).
