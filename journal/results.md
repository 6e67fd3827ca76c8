# A place for results

Jobs had only layers to write in. Under a real Slurm, rank 1 of a two-node job loaded the previous job's checkpoint and completed, and 68 of 100 array tasks failed, since each
copied in all earlier output. `[[agent.scratch]]` passed the same trials, but needs the operator and a restart for each directory. So `--results` is that bind, for any user and one job.

Only the chosen options were built. The others were ruled out by reasoning.

## A PATH that the snapshot lacks

| Option | Verdict |
|---|---|
| An overlay of a tmpfs and the view | Every lookup and open pays for the overlay, inode numbers change, and `--writable` stacks a second one |
| A tmpfs on the parent, with a bind for each of its entries | 100,000 mounts for a directory of 100,000 |
| The view makes it up | Chosen. It costs a map lookup, and only jobs that need the same directories share the view |

A made-up directory has its parent's owner and permissions. If it were the user's, a layer could keep files there that the next job, without it, may not make.
Its parent's count of links rises, or `find` would skip it. The agent resolves PATH, since links in the view decide which directories are needed, and so which view is shared.

A first version named the default place by the path as typed, since a prolog has no view. Two spellings of one place then got two directories, and a job started from an older checkpoint.
It now goes by the resolved place, and the prolog signs in the user's directory above. That version also ignored `--chdir`, and said nothing of a kept layer's hidden files.

## Who opens DIR

Root never does: it would follow the user's links, and a file server may squash it. The user's process raises `CAP_SYS_ADMIN` only for three calls on descriptors.
`open_tree` clones only mounts of the caller's namespace, so DIR is opened after that is made. The clone is recursive, or it would show what mounts below DIR hide.
`mount_setattr` only adds flags, and reaches those mounts too. A remount would need each mount's old flags restated, and a slip would lift `ro`. The price is Linux 5.12.

`run` always sets `no_new_privs`, and Slurm doesn't. A user could have put their own script at a path of the tree that `sudo` trusts. Refusing paths that the user can't write at the source would
refuse `runs/` in every shared, read-only project. So such a job gets `no_new_privs`, and others keep their setuid programs.

## Proof that nodes share DIR

| Option | Verdict |
|---|---|
| Compare type, inode number and birth time | Workers from one image agree on all of them, and an NFS server that is also a node disagrees with its clients |
| The script's node writes a token, which others read at their first step | The script has run by then. The token stays in the job's sight for hours, where `rmtree` removes it and "the output directory isn't empty" trips on it |
| The prologs wait for each other | With `PrologFlags=Serial`, two jobs can wait for each other |
| Each prolog signs, and the first step calls the roll | Chosen |

A node whose own name has gone knows that another has seen them all, so nothing is noted at the controller. A missing name fails the job 5 s after the controller has stopped
waiting for prologs; until then it is an outage. A node on which Slurm skips the prolog, or that can't resolve a group which DIR needs, fails the job wrongly, though loudly.

A first version knew DIR from step to step by its inode number. The test of a container's private `/dev/shm` passed it: each tmpfs counts from 1. A tmpfs now adds its device.
Other devices' numbers aren't used, since an automounter changes them.

## Time to start

`true`, as an ordinary user, on three cores of a machine with a load of 100. Cases took turns: 30 times for `run`, and 12 for Slurm 22.05. Least, median and most, in ms:

| Job | Without | With one | With 32 |
|---|---|---|---|
| `run`, PATH made | 91, 127, 176 | 88, 131, 166 | 92, 132, 205 |
| `run`, PATH hiding 100,000 files | | 98, 123, 164 | |
| `srun`, one node | 270, 311, 532 | 288, 304, 407 | |
| `srun`, two nodes | 294, 332, 672 | 365, 394, 518 | 390, 455, 699 |

Two nodes pay 60 ms for the roll: two more processes of the user's, and three of Slurm's commands on each. Listing 100,000 files beside a made-up directory took 1,108 ms, against 1,158.
Each node lists a roll of all the nodes, which hasn't been tried beyond two, nor on a network file system.

## Layers on several nodes

A job on several nodes is refused `--farsnap-writable`. `--nodes=1-2` is too, or the scheduler would decide whether the job runs. A number of tasks shows its nodes only at the start.
The subtest of `TestALayerBelongsToOneRun` about a late node went with that.
