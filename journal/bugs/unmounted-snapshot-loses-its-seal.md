# An unmounted snapshot loses its seal

**Found by** the tester of the source. Script: `e2e/bugs/source/unmounted-snapshot-loses-its-seal.sh`.

Monday's snapshot was unmounted while Tuesday's was published. Publishing Monday's again then made it the newest.

**Cause.** `publish` deleted every seal whose directory wasn't in sight.

**Fix.** A mount's seal stays while any directory has its name, and the latest 1,024 stay without one.

**Test.** `TestAnUnmountedSnapshotKeepsItsSeal`.

**Cost.** Up to 1,024 small files in the folder.
