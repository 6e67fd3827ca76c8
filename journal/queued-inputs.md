# A Slurm job stays queued until its inputs are warm

[One queue](input-queue.md) has since replaced the warms and their turns. The hold is still as here.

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

## Later finds

- **Eight seats.** At most eight users' warms ran at once, to bound memory. With ten users waiting for the link, another's job stayed held though its input was hydrated. The seats are gone.
  Memory now follows the number of users with a warm under way: by the code, up to 32 MiB of listings and two bitmaps of inodes each. Giving up a seat every minute would keep the old bound, but each warm would start its walk again.
- **A hold that wasn't for the warm.** A job submitted without `--hold` got no warning, and a later `scontrol hold` was lifted. The plug-in now asks sbatch's own options, warns, and tells the sweep by a variable.
  That uses two symbols which sbatch exports and doesn't promise; without them it behaves as before. It was run only on Slurm 22.05. The sweep's first sight of a job would have been a guess.
  Slurm has one hold for a user, so a job that was submitted with `--hold` can't also be held for another reason until its warm has ended.
