# A new pattern made the source go back

Found by a tester of the source's answers. Any change of `follow` cleared the driver's memory, and the second newest match was adopted. The age last published now outlasts patterns, in the source's [guard](../going-backwards.md).

Test: `directory.TestAWiderPatternDoesNotGoBackwards`. Cost: moving to an older series takes `--allow-older`.

Script: `e2e/bugs/source-answers/new-pattern-goes-backwards.sh`.
