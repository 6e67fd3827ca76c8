# Letting the kernel check a mount's guard

**Problem.** A `mount` below a directory that isn't open to all kept its top's attributes expired, so that the agent could refuse strangers. Each path
cost a request and a read of `/proc`. `run`, `shell`, Slurm and `--writable` never had that cost: their views are in a namespace of the job's, whose user is checked once.

| Option | Result |
|---|---|
| Real directories above the top, in the master mount | The kernel doesn't walk them: a bind mount starts at the top. Only a symbolic link at the mount point would lead through them, and that changes `pwd` and `..` |
| A narrower mode or another group on the top | `stat` would be wrong |
| Remember each user who was admitted | Opens the door to that user's processes that lack the group, also after they have been taken out of it |
| **An ACL on the top, where one is exact; otherwise as before** | Kept |

The kernel takes an ACL's mask and its entry for others from the ACL, not from the mode, so the mode stays the source's. `access.Guard.ACL` builds a candidate, and compares it with
the guard for every named user, and one other, with every set of the named groups. `TestAGuardAdmitsJustThoseWhomTheSourceWould` asks the real kernel about 200 random guards.

| A cached `stat`, µs, three runs | c593eaaa | Now |
|---|---|---|
| No guard | 0.6 to 0.8 | 0.6 to 0.7 |
| Below a group's directory | 23 to 27 | 0.6 to 0.7 |
| The same, where a third user owns the top | 24 to 25 | 26 to 30 (the same code) |

**What still asks the agent.** No ACL binds the top's owner, so it is exact only if they are root, the mounter, or sure to get in, as the closed directory's owner is. Nor can one ACL
ask for two groups at once, or name much over 500 ids: the kernel has a page for it, and with 600 users each got `E2BIG`. And an ACL that the top has is never replaced, though it needs no help if it already says as much as the guard.
Admitting the owner by the machine's user database would cover the first case, but is a wider door than before.

**Cost.** `getfacl` and `ls -l` show the ACL on the top, since the kernel answers them from the same cache, and `cp -a` of the top gives it to the copy. A stranger can now `stat` the top,
as `statx` with `AT_STATX_DONT_SYNC` always could.
