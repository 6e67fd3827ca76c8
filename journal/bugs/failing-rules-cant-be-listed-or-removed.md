# Many unfit rules could be neither listed nor removed

Found by the tester of the libraries' limits. Script: `e2e/bugs/keep/failing-rules-cant-be-listed-or-removed.sh`.

With 15,000 unfit rules whose names weren't UTF-8, each verb of `keep` failed with "received message larger than max".

**The cause.** A list quotes each name again in its problem, and passed the 16 MiB of other messages.

**The fix.** That one answer may be as large as the rules' part of the state, against which each rule counts for more than its entry. The agent's report may be four times that, for JSON's escapes.

**The test.** The script.

**The cost.** None.
