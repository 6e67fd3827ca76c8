# A deleted snapshot stops the taker's rounds

Found by the tester of the fixes for source machines. [The wait for a reader](takers-death-strands-the-head.md) never ended if the site deleted the snapshot first.

**Cause.** A reader reported only the newest that it could serve.

**Fix.** It reports the newest that it has copied.

**Test.** The script.
