# A mount from 0.1.0 stayed open to all

**Found by** a tester of the operator's tools (K34). After an upgrade, a stranger read a file below a directory of mode 700 through an old `mount --subtree`.

**Cause.** Such a record has no guard, and none was set. d25255d saved those records again in its own format, so the version can't tell them from mounts that need none.

**Fix.** A new record says that the directories above were checked. For any other, the agent expires the top's cached attributes, looks those directories up, and records the result.
The cost: after the upgrade, users other than the mounter and root wait once for a catalog node, and until the next restart each path through such a mount costs a request.

**Test.** `TestAMountWhoseRecordHasNoGuardGetsOne`, and `e2e/bugs/operator/old-subtree-mount-stays-open.sh`.
