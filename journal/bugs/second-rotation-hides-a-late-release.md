# A second rotation hides a late release

Found by the tester of the fixes for source machines. The new taker held another copy again.

[dead-takers-release-is-never-mended](dead-takers-release-is-never-mended.md) has the cause, the fix and the test.
