# A restore shares a closed pin again

Found by a tester of restores. After a restore or a wipe, another user joined a pin that `--share=false` had closed. The state kept its own copy of a pin, or an
agent's, whatever the stores had. A pin now says when its sharing was set, and the later copy counts. One that an agent hands back is private until a store says
otherwise. The scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestWhatWasConfirmedOutlivesTheCatalogNodesDisks`.

Script: `e2e/bugs/recovery/unshared-pin-opens-again.sh`.
