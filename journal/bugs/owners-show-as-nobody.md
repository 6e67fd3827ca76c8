# Other owners show as `nobody` where no privilege can be gained

Part of K39, and a limit that the manual states and `run` announces. Script: `jobs/owners-show-as-nobody.sh`.

**Cause.** Under `no_new_privs`, a tracer or a `nosuid` `agent.dir`, the kernel grants `farsnap-enter` no capability. A mount namespace then takes a user namespace, which shows unmapped users as `nobody`. Permissions are still enforced by the true ids.

**Why it stays.** The agent could write a full map for that namespace. But its creator has every capability in it, and could then become any user, root included. A namespace that the agent made can't be entered without
`CAP_SYS_ADMIN` in it. If the agent started the command, that would escape the caller's sandbox, which is what `no_new_privs` is there to prevent. `farsnap mount` shows true owners in all these cases.

In the kernel's source, `mntns_install` (`fs/namespace.c`) wants `CAP_SYS_ADMIN` in the caller's own user namespace as well as the target's. `cap_capable` (`security/commoncap.c`) gives a process without capabilities that only in a
namespace that its user owns, and then gives it all of them. So any user namespace that it can enter is one in which it can become every mapped user.

Open.
