# `unpin --all` misses pins after a wipe

A tester of the promises found it by following [a wiped site that denies a live pin](wiped-site-denies-a-live-pin.md), which has the same cause. An `unpin --all` that waits for
wiped catalog nodes says "ended 0 pins" and exits 0, and the user's pins then come back from the stores. That breaks the promise that it ends all of the caller's pins.
In `e2e/bugs/recovery/unpin-all-misses-pins-after-a-wipe.sh`, 12 or 13 of 16 users keep a pin, and 7 under d25255d. None does after a plain restart.

The command waits while the list is marked `Unvouched` (`cmd/farsnap/unpin.go:110`), but wiped nodes mark it only once a witness has called (`internal/meta/control/pins.go:260`).

**The fix.** Nodes that have no head, and have never heard the source, hold back every answer about a name, and `unpin --all` waits for them. The test is `control.TestWipedNodesDenyNoPin`.
