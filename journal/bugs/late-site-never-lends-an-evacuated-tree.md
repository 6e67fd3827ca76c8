# A recovery leaves out the evacuated trees of a late destination

Found by a tester of the core. Script: `e2e/bugs/sites/late-site-never-lends-an-evacuated-tree.sh`.

On btrfs, `source.dir` is lost while the second destination is down. That one has an evacuated pin. It returns, replication goes on, and `status` names no
problem at either end. When it later loses its catalog, nobody has the pin's tree, and its job hangs though the stores have its files. If the site is up during
the recovery, the job reads.

**The promise.** SRC2, PIN1 and CAT8: a pin outlasts the loss of all catalog nodes, once the source has recovered.

**The cause.** `internal/source/plan.go:54` asks a destination in step for its catalog only if it has a tree that is held and unknown. An evacuated pin's is
not held. `source-holds/late-site-loses-its-pin.sh` comes from the same line, on the `directory` driver.

**The fix.** As for [a late destination's pin](late-site-loses-its-pin.md). Test: `TestAPinnedTreeThatOnlyTheDestinationHasIsRecovered`.
