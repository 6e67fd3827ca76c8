# A reserve dials only the configured catalog nodes

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a fixer, by reading. If all catalog nodes were replaced one by one while a store ran, and it was then appointed, it never got a tree.

**Cause.** The reserve makes its connections when it is appointed, and took their addresses from the config as it was at the start.

**Fix.** It takes those that its store follows.

**Test.** `node.TestAReserveFindsCatalogNodesThatItsConfigLacks`.
