# Views for ordinary users

`run` needs a mount namespace, which takes `CAP_SYS_ADMIN`, in the machine's user namespace or in one's own.

| Option | Verdict |
|---|---|
| A user namespace that maps only the caller | Built first. Safe, but other owners show as `nobody`, which is a wrong answer to `stat`, `tar` and `find -user`. It remains for callers who may gain no privilege, with a warning |
| A user namespace in which the agent maps every id | Its owner has every capability over the mapped ids, and so is the real root |
| The same with spare ids, and an id-mapped view | The owner could still read every file of the view |
| The agent starts the command | It leaves the caller's control group, session, terminal, keyring, seccomp filter and Landlock rules. Schedulers lose track of it, and a sandboxed caller gets out |
| A setuid helper from the package | A binary that was only copied or built would still give the wrong answer |
| A copy of the program with a file capability, made by the agent | Chosen. The command stays the caller's child, and a sandbox that forbids new privileges still does |

Only the first and the last were built.

**Why `no_new_privs`.** The user picks the directory, and through `--subtree` its contents: their own `passwd` over
`/etc` would make `su` theirs. Allowing only empty directories isn't enough, as `/etc/sudoers.d` shows, and `nosuid`
on every mount misses those that arrive later. The price is that a `run` inside a `run` can't use the copy. If it wants
the very view that is already there, as a job started from `shell` does, it needs no namespace.

The capability is permitted but not effective, so the Go runtime and every package's `init` run without it. It must be
dropped before the exec: `no_new_privs` forbids only gains, so a command with that same file capability would keep it.
A privileged exec also caps the stack limit at 8 MiB and clears the parent-death signal, and Go then sets
`GOTRACEBACK`. The helper puts all three back.

A second reading of the copy found three guards missing. It attached any detached mount, not only a view. It printed a failure,
with a path of the user's in it, while the capability was still effective, to a standard error that the user chose. And a
user who kept the file open could run it after the agent had removed it, so an upgrade didn't end an old copy's flaws.

`mount` needs no namespace.

**Descriptors, not paths.** For `mount` and `unmount` the client opens the directory with its own rights and
passes the descriptor. The agent checks the owner of that and mounts onto that, so there is no path to swap.
For `run` the agent passes back a detached mount, which works from inside another view's namespace too.

The owner of a user namespace may clear `nodev` on a mount that they attach, and a device node in the tree
would then open the worker's own device. The kernel locks the flags of mounts that it copies into a new user
namespace, so the agent makes the copy in one.
