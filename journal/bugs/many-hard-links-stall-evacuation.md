# A file with many names stalled evacuation

Found by a tester of the catalog. Script: `e2e/bugs/catalog/many-hard-links-stall-evacuation.sh`.

A deleted file with 60,000 names kept the leader busy for over 100 s.

**Cause.** Each of its names was reported, and each report read all of them.

**Fix.** `ChangedFiles` looks at a linked file once. The hold now goes in a second.

**Shown by** the catalog's model test, which requires one report for each file.
