# A refused `retire` still retired a node

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/refused-retire-still-retires-a-node.sh`.

`retire s1 s2`, of a site's only stores, printed a refusal of the second. The first was retired, and nothing said so.

**The cause.** The catalog nodes take one name at a time.

**The fix.** The command first judges the whole list: the stores and the majority that it leaves, and its own certificate. If the site changes in between, the error names what was retired. One transaction can't do it, since catalog nodes must leave one by one.

**The test.** `TestARefusedRetirementOfSeveralNodesRetiresNone`.

**The cost.** None.
