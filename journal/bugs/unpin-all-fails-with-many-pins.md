# `unpin --all` failed with over 110,000 pins

Found by the tester of the libraries' limits. Script: `e2e/bugs/pins/unpin-all-fails-with-many-pins.sh`.

On a worker it gave gRPC's "received message larger than max", and ended none.

**The cause.** All ids went in one message, and the agent's socket takes 4 MiB. The sweep sent all of its ids at once too.

**The fix.** Both use `lease.UnpinMany`, which sends them in parts.

**The test.** `TestAllPinsOfAFullSiteFitThroughTheAgentsSocket`.

**The cost.** None.
