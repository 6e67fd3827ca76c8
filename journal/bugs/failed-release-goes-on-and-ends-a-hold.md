# A failed release goes on and ends a hold

Found by the tester of the source's machines. The `ssh` of a stalled `release` failed, and its remote part went on. After a rotation that hit a pinned copy. The site pruned it, and the job got `EIO`. The limit of five minutes takes the same way through the code.

**Promise.** A pin keeps its hold through rotations.

**Cause.** `Reign.release` removes the mark whatever the command returned, so nothing is renewed.

**Test.** `e2e/bugs/machines/failed-release-goes-on-and-ends-a-hold.sh`.

Open.
