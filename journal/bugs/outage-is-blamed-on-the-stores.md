# An outage was blamed on the stores

The tester of everyday use found it. A job's closing line gave them the time that it had waited for a cut link.

**Cause.** Only an answer says that a wait was for the source, and this one had none.

**Fix.** A wait of over a second counts for the source while stores are up, until its answer says otherwise.

**Test.** `TestAWaitThatNoStoreAnswersCountsForTheSource`.

**Cost.** Nothing.
