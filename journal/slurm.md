# Slurm: which hooks

A job needs one pin for all nodes, steps, requeues and array tasks, and a view that no other job sees. An outage
must not drain nodes. The design study suggested a prolog and epilog plus a small SPANK plug-in, and left the
controller's hooks unverified. I read Slurm 22.05.8's source, built one design, and ran it against Debian's build
of that release. The rejected options below were judged from the source and not built, except where noted.

## Making and ending the pin

| Option | Why not |
|---|---|
| Node `Prolog` and `Epilog` | A failure drains the node. The epilog also runs on a requeue |
| `PrologSlurmctld` makes the pin | It works in principle, and a failure requeues (`prep_slurmctld.c`). But it runs as `SlurmUser`, which would need a key, and a node can still fail after it |
| `EpilogSlurmctld` ends the pin | It runs when nodes are given back, so never for a waiting job or the rest of an array that is cancelled. `RequeueExit` is decided after it (`job_hold_requeue`). Two last tasks each see the other as completing. A release missed in an outage is never repeated |
| **First step makes it; a sweep ends it** | Chosen. Joining by name is already atomic. The sweep lists pins and then the queue, keeps no state, and also renews the pins of waiting jobs, which no hook could |

The price is one more service, and a pin that outlives its job by up to 30 s.

## Showing the view

`slurm_spank_task_init_privileged` is the usual place, but `slurmstepd` has opened the output files by then, so
`--output` could not lie in a scratch directory of the view. The plug-in therefore unshares in
`slurm_spank_init_post_opt`, once for a step. An error from that hook reaches the controller as "batch job
complete failure" and drains the node (`mgr.c`, `proc_req.c`). So it only notes the failure, and each task exits
in `slurm_spank_task_init`.

My first version stayed in that namespace. With `job_container/tmpfs` every task then died with "setns failed:
Invalid argument": a copy of a mount namespace lacks the bind mounts that stand for other mount namespaces. Now
`slurmstepd` steps out again before it forks, and a task either enters the view's namespace or, if it finds itself
in a container, gets a view of its own.

The view ends with `slurmstepd`: root may name another process and user when it borrows a view. A helper process
that held the view would be in reach of the job's signals, and a plain mount would need an epilog to remove it.
Borrowing as root without naming the user would skip the check of the directories above a subtree.

## Traps in Slurm

- `S_JOB_ARRAY_ID` in an `srun` step is read from the user's `SLURM_ARRAY_JOB_ID` (`slurmstepd_job.c`), which a job
  can inherit from the job that submitted it. The first step asks `squeue`, and leaves the answer in a variable
  tagged with the job's id, so that later steps don't ask from every node.
- An array's last task has the array's own id, and `scontrol requeue` of that id reruns every task, finished ones
  too (`job_requeue2`). The requeue uses `ARRAY_TASK`.
- `slurmstepd` removes SPANK's option variables from the job's environment. The flags set `SLURM_` variables,
  which reach steps even with `--export=NONE`.

## Traps in farsnap

- Job ids can be guessed. Another user could have made a job's pin first, on an old snapshot, or made and ended
  it. The agent now keeps `slurm/UID/` for that user.
- A worker that timed out used to end the named pin that its call might have made. The name would then have stayed
  ended, and the requeued job would have failed for good.

## Not solved

`squeue` in 22.05 shows neither a job's SPANK options nor its environment, so the sweep can't renew a pin that a
waiting job merely names. Renewing all pins of any user with a waiting job would defeat the idle limit.

## Steps from outside an allocation

`salloc --no-shell --farsnap-pin=trial` and then `srun --jobid` read the newest snapshot: the step had no flag, so it made the
job's own pin. Such a step looks the same whether the job was given a name or not, because `squeue` shows no plug-in's flags, and `salloc`
calls no hook between getting the job's id and running its command. So a step from outside never makes the job's pin. The plug-in tells it by `srun`'s
command line and by a variable that `salloc` sets. The price is one flag on the first step of an `salloc --no-shell` job that has no named pin.
