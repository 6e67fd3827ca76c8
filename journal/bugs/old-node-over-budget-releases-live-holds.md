# The old copy of a moved node can have a live pin's hold released

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/old-node-over-budget-releases-live-holds.sh`. It is open.

A site's only node is copied to a new address while the source is down. The old machine then boots, with the new one and the job's agent down. After a pin lifetime it ends the job's pin, if a worker that missed the
move calls it, or the source is over its budget. The job then gets `EIO`.

**Why no rule can fix it.** Take a site that was never moved, and whose job's worker died in a blackout. The old node, the source and the other worker read the same bytes and get the same messages in both cases, since
everybody who knows of the move is down. In the second the pin must lapse, or a dead worker would hold a snapshot for ever. So it lapses in the first.

**What was tried.** Two fixes were built. The script ran on each, as did its twin (`MOVED=no`), which is that second case. Neither lets another worker's call end the pin.

| An unrenewed pin from before a restart | One store | Two stores | Twin, one store | Twin, two stores |
|---|---|---|---|---|
| Ends when its room is needed, as now | `EIO` | `EIO` | Hold goes | Hold goes |
| Is evacuated like a live one | Reads | `EIO` | **Hold stays** | Hold goes |
| Is neither ended nor evacuated | Reads | Reads | **Hold stays** | **Hold stays** |

The job reads exactly where the twin's hold stays. So either fix lets dead pins fill the source after a plain blackout, and both were dropped.

Refusing the move doesn't help either. The moved node already grants nothing until the source has answered, and the harm is done while it is off. Only the operator can tell the cases apart, by letting it reach the source once, or emptying the old one.
