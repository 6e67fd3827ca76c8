# The floor overlooks a fresh release

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/floor-overlooks-a-fresh-release.sh`.

With the `directory` driver, `free_floor` breaks a job's hold although a snapshot that was released seconds before, and that the site is about to prune, frees enough.

**Promise.** The driver gives the site's tool two minutes to prune (`docs/retention.md`).

**Cause.** `MustBreak` in `internal/source/retain/meter.go` waits only after the floor's own breaks, not after a job's end, an evacuation or `holds break`. The driver sets no `Space.Freeing`.

**Fix.** The floor waits two minutes after any release. A busy source always has a fresh one, so that ends four minutes after the last break, or after space fell short.

**Test.** `TestTheFloorWaitsForThePruningOfAnyRelease`.
