# Nothing showed an agent that spoke the old protocol

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/old-agent-gives-eio.sh`.

One agent was missed in the upgrade from 0.1.0. Its job got `EIO`, while `status` said that all was well.

**The cause.** Nodes refused its calls and kept no note of that.

**The fix.** Each daemon remembers for 10 s whom it has refused for their protocol (`internal/rpc/wire/strangers.go`), and `status` lists them. A reader of this release
passes over a store of another, and waits if there is no other, so the next change of protocol gives no `EIO`. The 0.1.0 agent's own error can't be changed.

**The tests.** `TestACallerOfAnotherProtocolIsAProblem` and `TestAStoreOfAnotherReleaseIsPassedOver`.
