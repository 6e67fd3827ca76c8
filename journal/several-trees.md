# Several trees in one job

A lab has data, homes and software on separate file systems. A second line of `plugstack.conf` left its path empty, with `FARSNAP_ROOT` naming it, and the job exited with 0:
Slurm calls each hook once for each line, but loads one object, so the second line overwrote the first's namespaces.

| Option | Verdict |
|---|---|
| One daemon for several trees | Not built. Every format, and each pin, would need a tree's name |
| A copy of the plug-in for each line | Each copy takes the tasks to its own namespace, and both claim the same flags. It is now refused |
| A `run` inside a `run` | It worked, but an ordinary user's inner one may gain no privilege, so every other owner showed as `nobody` |
| The first line's hooks do the work of all; `run --also` | Chosen. There is one namespace, and each tree has its own agent, pin, record and watcher |

Slurm calls no `init` before a prolog or an epilog, so those learn the lines one by one. They therefore record the flags whole, and each step picks out its tree's.
`sbatch` reads the lines again for each component of a heterogeneous job, so the list starts afresh.

A kept layer belongs to one snapshot, and throwing the second tree's writes away beside it would lose them silently. So layers are the first tree's. `--farsnap-warm` is too:
two sweeps would have to agree on lifting one hold, through a comment that they can't change atomically. `farsnap keep` suits a tree of software.

The views are asked for in turn. On three overloaded cores, `run true` took a median of 787 ms with one tree and 995 with two, over 20 turns each.

## A second destination

It already worked, but `init` called the live site's machines "undescribed", to be revoked, and with `--overwrite` gave its workers' config to the new site. Both go by the saved configs now:
another site has another name and none of the same catalog nodes, so a renamed or readdressed site is still itself. `snapshot --wait` waited in silence for a site that was off.
