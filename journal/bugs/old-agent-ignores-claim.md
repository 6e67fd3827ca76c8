# An old agent ignored `--claim`

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/old-agent-ignores-claim.sh`.

Before the agent was restarted, `pin --claim 1` started the name on snapshot 3 and exited with 0.

It has the cause, the fix and the tests of [the node that missed the upgrade](missed-catalog-node-frees-evacuated-files.md).
