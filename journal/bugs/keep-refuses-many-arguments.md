# `keep` refused 10,000 arguments

Found by the tester of the libraries' limits. Script: `e2e/bugs/keep/keep-refuses-many-arguments.sh`.

It failed with "one change of the site's state can't be over 4 MiB", which is no limit of the manual's.

**The cause.** All rules of a call go in one transaction, so that a refusal makes none.

**The fix.** A transaction may have 32 MiB, which takes all that one user may have. The agent refuses more than that before it sends any.

**The test.** `TestOneChangeTakesAllRulesThatAUserMayHave`.

**The cost.** Other changes of the state wait behind such a one.
