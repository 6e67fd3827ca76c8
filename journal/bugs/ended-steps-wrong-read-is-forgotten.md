# An ended step's wrong read is forgotten

**Found by** a tester of the command driver. Script: `e2e/bugs/command/ended-steps-wrong-read-is-forgotten.sh`.

Only a view remembers where it has looked. A Slurm step has a view of its own on another node, or with other options than its script's, and that ends with the step.
If an audit then finds a file wrong that the step has read, the job still completes. A step that still runs, or that shared the script's view, fails the job.

**Fix.** The agent keeps such a view until the job ends, and tells Slurm's controller. See [the driver's journal](../command-driver.md#closing-the-gaps).
