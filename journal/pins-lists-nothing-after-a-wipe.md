# `pins` lists nothing just after a wipe

**Found by** a tester of the promises, in two recorded runs. For about 3 s after all catalog nodes were wiped, `farsnap pins` succeeded with an empty list. Nothing was lost.

**Cause.** `cmd/farsnap/pins.go` ignores the reply's `Unvouched`, on which `unpin --all` waits. No fix was tried. Script: `e2e/bugs/remaining/pins-lists-nothing-after-a-wipe.sh`.

Open.
