# A restart ends a running release's mark

Found by the tester of the fixes for source machines. The remote work went on, and unheld a pinned copy.

[dead-takers-release-is-never-mended](dead-takers-release-is-never-mended.md) has the cause, the fix and the test.
