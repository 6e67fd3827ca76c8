# A removed rule sheds another's second copies

**Found by** the tester of the stores' fixes, as a regression of [a fix](dead-store-makes-others-shed-a-rule.md). After `keep --remove` and a new `keep` on full stores, rules that fitted were `failing`.

**Cause.** Second copies were shed as soon as the marked segments passed their limit, though those still had the removed rule's blocks.

**Fix.** As before that fix, nothing is shed until a round of them has freed what no rule covers.

**Tests.** `TestNoSecondCopyIsShedWhileARemovedRulesBlocksCanGo`, and the script.

**Cost.** None.
