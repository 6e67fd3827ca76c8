# A late epilog replaced a newer result

- **Found by** a reading of the code.
- **How it showed.** A job was cancelled while its `slurmd` was paused. Its file then replaced that of a job that had ended since.
- **Cause.** The time of the hook stood for the job's end.
- **Fix.** The hooks ask the controller when the run ended. One that Slurm has forgotten counts as unseen, so its copy is late.
- **Test.** `TestALayerBelongsToOneRun`.
- **Cost.** With `DIR`, one `squeue` on each node after each step and in the epilog.
