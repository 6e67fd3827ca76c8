# A recovery passes over a rotated mount

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-passes-over-a-rotated-mount.sh`.

While `source.dir` was lost, the site moved its mounted snapshot to `hourly.1` and mounted a new one at `hourly.0`. The source recovered, and didn't adopt the new one.
`snapshot --wait` succeeded with the old one, and `status` had no problem.

**The promise.** At each interval the driver adopts the newest match, and names may rotate ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. Snapshots of one device have one birth time, so the higher number sorts as newer. After a recovery, `guessLooked` in `internal/source/driver/directory/candidates.go`
takes all that sort as older than the last for seen, with no walk.

**Tried, and undone.** The guess walked the matches that only a lower number put before the last one adopted, and kept the newer ones as candidates. The script passed. But an image has no sure age, so
[an upgrade](upgrade-publishes-an-older-image.md) or [a recovery](recovery-publishes-a-withdrawn-image.md) then published an older one, which is worse than passing over one snapshot.

Open.
