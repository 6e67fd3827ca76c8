# A wiped site denies a live pin

A tester of the promises found it in a record under faults, seed 71005. All catalog nodes were wiped and started, with every store sound. For a
moment `farsnap pins` listed nothing, and a job that had waited to join a live shared pin failed with "has no live pin named …". The pin was back within three seconds.
In `e2e/bugs/recovery/wiped-site-denies-a-live-pin.sh`, 6 to 14 of 16 waiting jobs fail at the first wipe, and all 16 under d25255d. None fails after a plain restart.

It breaks the promises that a live pin outlasts the loss of all catalog nodes, and that a new view opens or waits. Nothing is lost, and no wrong tree is shown.

Wiped nodes look like a new site until a witness has shown the loss, so `unvouched` is false (`internal/meta/control/custody.go:135`), and `Pin` doesn't wait
(`pins.go:38`). A request that may make its pin then waits for a head, but `findPin` at once refuses one that can only join (`pins.go:96` to `99`). `Pins` answers from
the same empty state.

**The fix.** Nodes that have no head, and have never heard the source, hold back every answer about a name, and `unpin --all` waits for them. The test is `control.TestWipedNodesDenyNoPin`.
