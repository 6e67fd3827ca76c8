# A restore gives a live pin's name another tree

The source's list of names has since been replaced by [claims](../claims.md).

**Found by** a tester of the operator's tools. Three nodes that are each catalog node and store were restored from a `tar` backup, with the link up. A job that began after the backup was
between two steps, so no agent had its pin. The next step got a newer tree under the same name, with no message. `farsnap holds` still listed the name and its snapshot.

**Promise.** All workers of a job see one tree, a live pin outlasts the loss of all catalog nodes, and a restore loses no pin. A wipe of the same nodes is safer than their restore: it refuses the step.

**Cause.** The source sent the names that it knew only to a site without an id, and only a site without a head closed them.

**Fix.** The mark that the source keeps for a site, and gives each new leader, now lists the named pins with their ids and revisions. A leader that neither has such a pin nor knows of its end takes its name for ended,
until an agent or store hands the pin back. If the backup has an older pin under that name, that one ends. The source doesn't hand pins back itself: its list may be hours old, and would revive ended ones.

**Cost.** Each call to the source, and its ledger, list the named pins twice. Such a job gets an error, and must start its name afresh.

**Test.** `TestARestoreGivesNoSecondTreeToANameThatTheSourceKnows`, and `e2e/bugs/operator/restore-gives-a-live-name-another-tree.sh`.
