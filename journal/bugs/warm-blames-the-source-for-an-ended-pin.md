# `warm` blames the source when its pin has ended

**Found by** a tester. A pin was ended during `warm --pin`, which said "the source no longer holds or can't read" its files, and pointed to `status`.

**Cause.** A view's reads ask whether the pin has ended before they report a loss. A warm calls the stores itself, and didn't.

**Fix.** A batch with a failed block asks, and ends the warm with "the view's pin has ended" (`internal/worker/warm/batch.go`).

**Test.** `e2e/bugs/mounts/warm-blames-the-source-for-an-ended-pin.sh`.
