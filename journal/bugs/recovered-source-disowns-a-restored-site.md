# A source that has recovered disowns a restored site

**Found by** a tester of the operator's tools. Both sites were backed up. `source.dir` was put back, and the source recovered. Later the node, a catalog node and store, was restored too.
Replication and all new jobs stopped until `takeover`, and `status` said that the two had no snapshot in common. The restored `source.dir` had that very head.

**Promise.** Either site rebuilds a lost catalog from the other by itself, and the only remedy listed for restored nodes is to start the stores. The manual asks for a takeover only where `ancestors-1` is lost.

**Cause.** `rewind` (`internal/source/recover.go:248`) wipes or rolls back the catalog, and doesn't note the snapshots that it drops in `ancestors-1`, as `reclaim` does. A damaged catalog goes the
same way, with up to 30 days of history. Only those that a destination had acknowledged are sure to be ancestors.

d25255d has it too. Script: `e2e/bugs/operator/recovered-source-disowns-a-restored-site.sh`.

**Fix.** Whatever drops the catalog first notes its snapshots, up to the newest that a destination was offered. It leaves out those that a destination has yet to lend back, or the source would never ask for them.
A catalog that is lost, or too damaged to open, has no list to note, which took [another fix](wiped-source-disowns-a-restored-site.md).

Test: `TestARecoveredSourceStillKnowsAnOldBackupOfTheDestination`.
