# A fast clock on a login node gave a job a second tree

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/fast-login-clock-gives-a-second-tree.sh`.

A job was submitted with a clock five minutes fast, ran, and was requeued. After a restore it read a newer tree.

**The cause.** The site took a job for new if its time of submission was after the restore. That time is from the submitter's clock.

**The fix.** The site ignores it. After a refusal the step asks Slurm's controller, as it did for older jobs, and takes the controller's own time of submission from a task that was never requeued. The controller's clock must still agree with the catalog nodes'.

**The test.** `TestForALifetimeOnlyNamesThatAreKnownToBeNewAreMade`.

**The cost.** For one pin lifetime after such a restore, each job asks the controller twice more. One that Slurm requeues in that time before it has had a view fails.
