# A quick restore loses a hold

K13, shown by a tester of restores. Catalog nodes and stores were restored within a minute, with the link and the job's worker cut off, and the source released the
job's snapshot. Only a long stop raised the doubt. Stores' copies that came from a backup now do too, and the source then releases nothing for a pin lifetime. The
scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestAStoreThatWasRestoredTooIsNoWitness`.

Script: `e2e/bugs/recovery/quick-restore-loses-a-hold.sh`.
