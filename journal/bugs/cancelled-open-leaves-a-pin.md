# A cancelled `Open` leaves its pin

**Found by** a tester of the clients. With one catalog node of three frozen, a Go program's calls to `client.Open` were cancelled midway. After 30 s of that, 22 and 65 pins without a name stayed, though the program ran on. With all nodes well, about one in 700 cut-off calls left one.

**Promise.** A view's own pin ends with it, and pins and holds go when their jobs have.

**Cause.** `Finish` waits for the unpin as long as the site's pin lifetime (`internal/reader/lease/lease.go:91`). Before the site's settings have arrived that is zero, so it cancels the unpin at once, though another node has made the pin. A build with a fixed wait left none.

**Script.** `e2e/bugs/clients/cancelled-open-leaves-a-pin.sh`. From its code, d25255d has it too: it never waited for that unpin.

**Fix.** Until the site has told the lifetime, `Finish` waits up to ten minutes. **Test:** `TestAPinThatMayHaveBeenMadeIsEndedThoughTheSiteWasNeverHeard`.

**Cost.** An `Open` that gives up during an outage keeps dialling for that long.
