# A later mount changed a job's tree

**Found by** a tester of the clients. A job ran with `--at DIR/projects`. A `farsnap mount DIR` then spread into its namespace, and its next file came from another snapshot.

**Cause.** A job's namespace takes the machine's later mounts, and one above `--at` covers the view. A Slurm step's does too. And a `mount` above another `mount` was accepted.

**Fix.** `mounts.Shelter` makes private each mount that holds a directory between the root and the view, for `run`, `shell` and Slurm. So no mount of any kind can cover it. An automounter's
own mount is left alone. A `mount` is also refused above another, by the kernel's table. Refusing a `mount` above any job's path was rejected: the path is the client's word, so one user
could stop another's mounts, and other kinds of mount would still cover the view. The cost: a job whose view is two or more names deep doesn't see later mounts on those file systems.

**Test.** `TestNothingCoversAView`, and `e2e/bugs/clients/later-mount-changes-a-jobs-tree.sh`.
