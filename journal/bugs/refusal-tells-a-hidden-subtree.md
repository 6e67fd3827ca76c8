# A refusal tells an outsider a shared pin's subtree

**Found by** a tester of jobs, in [the fix for `--subtree /`](typed-paths-name-other-files.md). A pin of `closed/secret-name` was shared. A user who may not enter `closed` joined it with `--subtree /`, and the refusal quoted the path.

**Promise.** Only root sees others' subtrees, and users learn only what the source's permissions allow.

**Cause.** `Acquire` (`internal/reader/lease/lease.go`) quotes the subtree for any caller, before the agent has checked the directories above it. d25255d doesn't have it.

**Fix.** The refusal names no path.

**Test.** `e2e/bugs/mounts/refusal-tells-a-hidden-subtree.sh`.
