# A partial seal covers a deletion

**Found by** the tester of the source. Script: `e2e/bugs/source/partial-seal-covers-a-deletion.sh`.

A user published a copy with a directory that was closed to them. A top-level directory was then deleted, and the copy was adopted.

**Cause.** Such a seal was checked only by the ctimes below the top.

**Fix.** Seals of format 2 also have a digest of the top's entries, which every walk sees. Those of format 1 are checked as before.

**Test.** `TestAPartialSealCoversNoDeletion`.

**Cost.** An earlier source refuses the new seals, so it must be upgraded before the machines that publish.
