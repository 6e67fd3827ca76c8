# Views for ordinary users, without a setuid program

`run` needs a mount namespace, which only root or the owner of a user namespace can make. These options were
reasoned through; only the last was built.

| Option | Why not |
|---|---|
| A user namespace in which the agent maps every id | Owners show truly, but the namespace's owner can become root in it, and that is the real root |
| The agent starts the command | Owners show truly, but the command leaves the caller's control group, session, terminal, keyring and seccomp filter. Schedulers lose track of it, and a sandboxed caller gets out |
| A user namespace that maps only the caller | Chosen. Rights are unchanged and setuid programs gain nothing, so the view may cover any directory. Other owners show as `nobody` |

`mount` needs no namespace, and shows true owners.

**Descriptors, not paths.** For `mount` and `unmount` the client opens the directory with its own rights and
passes the descriptor. The agent checks the owner of that and mounts onto that, so there is no path to swap.
For `run` the agent passes back a detached mount, which works from inside another view's namespace too.

The owner of a user namespace may clear `nodev` on a mount that they attach, and a device node in the tree
would then open the worker's own device. The kernel locks the flags of mounts that it copies into a new user
namespace, so the agent makes the copy in one.
