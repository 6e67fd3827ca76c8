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
  can inherit from the job that submitted it. So the first step on a node asks `squeue`.
- An array's last task has the array's own id, and `scontrol requeue` of that id reruns every task, finished ones
  too (`job_requeue2`). The requeue uses `ARRAY_TASK`.
- `slurmstepd` removes SPANK's option variables from the job's environment. The flags set `SLURM_` variables,
  which reach steps even with `--export=NONE`.

## Traps in farsnap

- Job ids can be guessed. Another user could have made a job's pin first, on an old snapshot, or made and ended
  it. The agent now keeps `slurm/UID/` for that user.
- A worker that timed out used to end the named pin that its call might have made. The name would then have stayed
  ended, and the requeued job would have failed for good.

## Not solved at first

`squeue` in 22.05 shows neither a job's SPANK options nor its environment, so the sweep can't renew a pin that a
waiting job merely names. Renewing all pins of any user with a waiting job would defeat the idle limit. [Users](users.md#a-queued-jobs-pin) has the way out.

## Who decides a job's pin

At first each step did, from its own environment, and the plug-in read `srun`'s command line to refuse steps that couldn't
know. Against Slurm 22.05, three things gave one job two trees:

| Case | Trees read |
|---|---|
| `salloc --no-shell --farsnap-pin=trial`, then `srun --jobi`, which the plug-in didn't recognise | v1, v2 |
| `srun --jobid` with `SLURM_FARSNAP_PIN` inherited from another job | v2, v1 |
| `unpin trial` and `pin trial` between two steps. Nobody had reported this one | v1, v2 |

| Option | Verdict |
|---|---|
| Tie the job to its first step's pin, at the destination | Always one tree, but a first step from outside would ignore `salloc`'s flag |
| Keep the name in the controller's job record (`spank_job_control_setenv`), and read it in the SPANK prolog | Always the right name, but a name can start afresh |
| **Both** | Chosen |
| Give each job its own pin, as a copy of the named one | Not built: stores keep evacuated data by pin id, so the copy would lose it |
| A `job_submit` plug-in that writes `AdminComment` | Not built: it takes a field that sites use. It would let the sweep see waiting jobs' names |

The price is `PrologFlags=Alloc`, without which the prolog gets the variables of the first step to reach the node (`req.c`), and one
`squeue` for each node of a job where there was one for the job. The prolog only writes a file and always succeeds, so it drains nothing.

My epilog removed that file, and the outage test then failed: a requeued job that came back to the same node found none. Slurm had skipped the
prolog, since `_clear_expired_job_states` runs at most every two seconds and the old credential was still cached. Records now outlast the epilog.

The same back-off can drain a node. If the prolog's message finds the old credential and the script's, a moment later, purges it, the script waits
20 s for a prolog that never comes. That held one job of about 540 that I requeued twice or more, on a loaded machine. Slurm removed the back-off in 23.02 (420a659f98).
An outage must not drain nodes, so our own requeue also sets a later `StartTime`.

## scrontab

An entry is one job, and `job_hold_requeue` makes each run a restart. I found no field that tells that from another requeue, and the script
can't tell either, so the pin's name has the restart count. `CronJob` is cleared when the crontab is replaced under a run; `CrontabSpec` stays.
Debian 12 doesn't package `scrontab`, so its test ran against Debian 13's Slurm 24.11.5.

## contain_spank

With it, Slurm enters the job's container between opening the output and `slurm_spank_user_init`, while `slurmstepd` is still in its copy of the
namespace, and no hook lies between. The kernel won't bind an older mount namespace into a newer one, but it will mount a `/proc/PID/fd` link
over the empty file, and opening that reaches the container. Linking only the first match failed with two `slurmd` on one machine.
