# A chain lost a background step's checkpoint

- **Found by** the tester of the layers' last fixes.
- **How it showed.** A script exited while its step ran on, and that wrote a checkpoint at `SIGTERM`. The singleton's next job missed and replaced it.
- **Cause.** The script's copy ended [the wait](singleton-chain-loses-its-checkpoint.md).
- **Fix.** It does so only if Slurm listed no other step before that copy.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/chain-loses-a-background-steps-checkpoint.sh`.
- **Cost.** One more call to the controller.
