# With an old `source.dir` and no holds, `snapshot --wait` hangs

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/old-state-without-holds-hangs-snapshot.sh`.

`source.dir` comes from a backup, and the holds are gone. d25255d recovered by itself. Now replication stops until `takeover`, which works, but
`snapshot --wait` hangs in place of saying so, and the log advises `holds retire` for a destination that is calling.

**The promise.** SRC2, SRC6, TREE13.

**The cause.** `locate` (`internal/source/plan.go`) now calls this diverged; `TestLocate` lost its case "old state and no holds". `firstAnswerLocked`
(`place.go:108`) counts a destination in conflict only while `loop.requested` is set, which `round` clears before `add` calls `awaitScan`.

Open.
