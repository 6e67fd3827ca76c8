# A failed release goes on and ends a hold

Found by the tester of the fixes for source machines. `ssh` lost its connection, its remote release went on, and unheld a pinned copy after a rotation.

**Cause.** [Renewals](dead-takers-release-is-never-mended.md) followed only the releases of earlier takers.

**Fix.** The driver renews by itself, also for an hour after a release has failed or was found unfinished at a start.

**Test.** The script.
