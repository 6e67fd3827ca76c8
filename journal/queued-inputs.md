# A Slurm job stays queued until its inputs are warm

**Problem.** 300 cold jobs took their nodes, and got 4 MB/s each. A SPANK plug-in can't hold a job.

| Option | Why not |
|---|---|
| A wrapper that submits a warming job and a dependency | Its flags would replace the script's own `--dependency`, and the warm takes a node |
| A `job_submit` plug-in that holds | A second plug-in, on the controller |
| The plug-in runs `sbatch` again with `--hold` | A script on standard input is gone by then |
| The user writes `--hold`, and the sweep lifts it (chosen) | One more word, and up to one sweep's delay |

None but the last was built. The sweep already reads waiting jobs' variables. It warms with the user's groups on the controller, so no closed file crosses.

`farsnap:warmed` is written after the release, so a sweep that dies between the two repeats the warm, and leaves no job held. `farsnap:cold` comes before it, so that the script's start sees it.
A failed warm releases the job too: a hint may only cost time, and a held job has no log to say why. An administrator's hold stays, unless it comes between the sweep's look and its release.

Turns are taken in the sweep. Warms that one user starts by hand still share the link.
