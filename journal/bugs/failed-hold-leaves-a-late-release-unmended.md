# A failed hold leaves a late release unmended

Found by the tester of the fixes for source machines. The `hold` wasn't repeated.

[dead-takers-release-is-never-mended](dead-takers-release-is-never-mended.md) has the cause, the fix and the test.
