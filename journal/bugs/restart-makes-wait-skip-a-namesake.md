# A restart makes `--wait` skip a namesake

Found by the tester of suspected bugs. With one of two sites of one name cut off, `snapshot --wait` succeeded.

**Cause.** That they had called side by side was only in memory.

**Fix.** The ledger has it, in format 2.

**Test.** `TestTwoSitesOfOneNameStayTwoAfterARestart`.
