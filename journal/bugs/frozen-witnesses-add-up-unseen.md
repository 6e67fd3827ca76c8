# Frozen witnesses added up unseen

Found by reading the code. Script: `e2e/bugs/pins/frozen-witnesses-add-up-unseen.sh`, which is also the test.

Two witnesses of five froze while nothing changed, and a third 90 s later. New names then waited, with five stores of eight up.

**The cause.** gRPC pings only a connection that has a call under way, so the leader noticed a silent witness only at the next change.

**The fix.** The leader's connections to the stores are pinged while idle too. A silent witness is replaced after about 30 s.

**The cost.** One ping for each store in 10 s.

Three that are lost within those 30 s still stop names. [They must](../five-witnesses.md#the-choice), since nothing would tell a restored state of their successors.
