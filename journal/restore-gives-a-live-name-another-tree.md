# A restore gives a live pin's name another tree

**Found by** a tester of the operator's tools. Three nodes that are each catalog node and store were restored from a `tar` backup, with the link up. A job that began after the backup was
between two steps, so no agent had its pin. The next step got a newer tree under the same name, with no message. `farsnap holds` still listed the name and its snapshot.

**Promise.** All workers of a job see one tree, a live pin outlasts the loss of all catalog nodes, and a restore loses no pin. A wipe of the same nodes is safer than their restore: it refuses the step.

**Cause.** The source sends the pins that it knows only to a site without an id (`greetLocked`, `internal/source/sites.go:73`). A restored site has its id, and gets only the newest pin's mark
(`internal/source/sync.go:107`). `closeLostName` would also skip it, since its head isn't 0 (`internal/meta/control/handback.go:218`).

d25255d has it too. Script: `e2e/bugs/operator/restore-gives-a-live-name-another-tree.sh`.

Open.
