# A store and an agent that both missed the upgrade hung cold reads

Found by the tester of the fixes to pins. Script: `e2e/bugs/upgrade/missed-store-hangs-a-missed-worker.sh`.

The old agent kept asking the old store, which the source refused.

**The cause.** [Workers of the earlier protocol are still served](../protocol-v3.md), and nothing told them which stores are refused.

**The fix.** A store enrols with its protocol. Such a worker is given port 0 for each store that hasn't, finds it down, and asks the others.

**The test.** The script, since it takes two releases.

**The cost.** That store's hydrated blocks are out of such a worker's reach, as they are for the others.
