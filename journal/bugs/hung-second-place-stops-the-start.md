# A hung second place stops the start

Found by the tester of the source. A restarted source never served.

**Cause.** `CheckCatalogCopy` called `stat` with no deadline.

**Fix.** The start waits 5 s, and the check is made once the place answers.

**Test.** The script.
