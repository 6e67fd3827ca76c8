# A lone source's late release ends a hold

Found by the tester of the source's machines. A source of one machine was restarted while its `release` was stalled behind `ssh`. After a rotation that hit a pinned copy. The site pruned it, and the job got `EIO`.

**Promise.** A pin keeps its hold through rotations.

**Cause.** Only a reign has marks for releases, and renews holds after a late one.

**Test.** `e2e/bugs/machines/lone-sources-late-release-ends-a-hold.sh`.

Open.
