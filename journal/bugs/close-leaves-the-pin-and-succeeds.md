# The Go client's Close leaves its pin, and returns nil

Found by a tester of the operator's tools. The script is `e2e/bugs/clients/close-leaves-the-pin-and-succeeds.sh`. Lines are those of d25255d.

**How it showed.** A program closes its `FS` while the only catalog node is down for five seconds. `Close` returns nil. The pin, which has no name, still lives 45 s after the node is back, though the
program runs on. It keeps its hold until it lapses, by default after a day. It showed 2 of 2; the control, with the node up, passed.

**The promise.** CLIENT3: `Close` ends the pin unless it has a name. PIN17: pins go when their jobs have.

**The cause.** `internal/reader/lease/lease.go:296` returns nil after three seconds, since the manager goes on trying. `Close` in `client/client.go:139` closes that manager at once.
A fix might return an error that names the pin, or keep the manager until the pin has ended.

**The fix.** `Close` keeps the manager and its connections in the background until the pin has ended, for a pin lifetime at most, and logs that. So does an `Open` that
fails. The test is `lease.TestAPinEndsAfterItsManagerHasFinished`.
