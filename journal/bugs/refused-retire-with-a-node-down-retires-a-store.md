# With a node down, a refused retire still retired a store

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/refused-retire-with-a-node-down-retires-a-store.sh`.

`retire s1 c2 c3`, with `c3` down, was refused at `c2`, after `s1` had gone.

**The cause.** [The check beforehand](refused-retire-still-retires-a-node.md) counted the majority only after all had left, though they leave one by one.

**The fix.** It counts after each.

**The test.** `TestARetirementThatWouldStopHalfWayRetiresNone`.

**Left.** A node that fails during the command can still stop it half way. The error says which were retired.
