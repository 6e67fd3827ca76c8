# Damage to the directory driver's database gave EIO for good

Found by a tester of the source's answers. It is part of K18. Four bad bytes in Pebble's manifest left an empty database, and a missing record was taken for a missing file.

Each manifest now ends with a seal, so one that Pebble has silently lost is noticed. Damage of any kind drops the database and keeps the holds, which are listed as forgotten. The source then has each walked again, with the catalog's inode numbers.
For K15, a snapshot that 0.1.0 adopted is found by its top's ctime, and checked against the catalog's sizes and times. It still can't show that a destination is related, if that has no later snapshot.

Tests: `directory.TestLostStateIsMadeAgain`, `TestReholdNeedsProofOfALoss`, `TestASnapshotWithARandomUUIDIsFoundByItsListing`. Cost: a walk of each held snapshot, during which its cold reads wait.

Script: `e2e/bugs/source-answers/damaged-manifest-gives-eio.sh`.
