# A renamed head hides the next snapshot

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/renamed-head-hides-the-next-snapshot.sh`.

The head was renamed from `hourly-2` to `keep-2026-01-08`. While `source.dir` was lost, the site took `hourly-3`. The source recovered, and didn't adopt it.
`snapshot --wait` succeeded with the old one, and `status` had no problem. It came with the fix of [recovery-misses-a-renamed-snapshot](recovery-misses-a-renamed-snapshot.md).

**The promise.** At each interval the driver adopts the newest match ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `guessLooked` in `internal/source/driver/directory/candidates.go` takes for seen all that sort as older than either of the head's names.

Open.
