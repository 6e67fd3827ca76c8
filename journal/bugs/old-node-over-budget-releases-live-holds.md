# The old copy of a moved node can have a live pin's hold released

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/old-node-over-budget-releases-live-holds.sh`. It is open.

A site's only node is copied to a new address while the source is down. The old machine then boots, with the new one and the job's agent down. After a pin lifetime it ends the job's pin, if a worker that missed the
move calls it, or the source is over its budget. The job then gets `EIO`.

**Why no rule can fix it.** Take a site that was never moved, and whose job's worker died in a blackout. The old node, the source and the other worker read the same bytes and get the same messages in both cases, since
everybody who knows of the move is down. In the second the pin must lapse, or a dead worker would hold a snapshot for ever. So it lapses in the first.

**What was weighed.** Evacuating an overdue pin, in place of ending it, passes the script, whose site has one store and so evacuates nothing. With two stores the hold goes all the same, to the old machine's stores.
Neither ending nor evacuating it lets dead pins fill the source after any blackout. Only the operator can tell the cases apart, by letting the moved node reach the source once, or emptying the old one.
