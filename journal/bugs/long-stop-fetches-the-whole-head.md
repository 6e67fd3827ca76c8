# A long stop fetches the whole head

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/long-stop-fetches-the-whole-head.sh`.

If the catalog nodes have been down for over a minute and the head has had half of `kept_for`, the whole tree crosses the link, with no job. ca881442 evacuates no head.

**Promise.** Only opened files cross the link, until evacuation is needed (`docs/promises.md`).

**Cause.** `onExpiringHeadLocked` in `internal/meta/replica/evacuate.go` includes the pins of `pinInDoubt`, which have no subtree and last a lifetime.

**Fix.** Those pins get no whole move. A job whose pin was lost gets one when its agent hands that back.

**Test.** The script.
