# A second list by descriptor replaced the first

Found by the tester of the clients. Script: `e2e/bugs/keep/second-list-by-descriptor-drops-the-first.sh`.

`keep --from /dev/fd/3` of another file replaced the first one's rule.

**The cause.** A list's rule is named after its path, and only `/dev/stdin` was known to mean another file each time.

**The fix.** So are the paths under `/dev/fd` and `/proc`. Such a rule is named after its contents.

**The test.** `TestAListByDescriptorGivesItsRuleNoName`.

**The cost.** None.
