# Deep directories stalled replication

Found by a tester of the source's answers. Each directory was opened from the top, so 20,000 nested ones cost their square. The walk now moves by name and by `..`, with one directory open, and checks each that it reaches.
Checksums had the same fault, and are now read during the second walk.

Test: `directory.TestADeepTreeIsWalkedInTime`. Cost: a recently written file below 256 directories counts as changed, uncompared.

Script: `e2e/bugs/source-answers/deep-directory-stalls-replication.sh`.
