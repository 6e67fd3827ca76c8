# A noacl source opens closed files

Found by a tester of the operator's tools. The script is `e2e/bugs/source/noacl-source-opens-closed-files.sh`. Lines are those of d25255d.

**How it showed.** A file of mode 644 has an ACL, and its btrfs is later mounted with `noacl`. `chmod o-r` then closes it at the source, but leaves the ACL on the disk
as it was. A view shows mode 640 with that ACL, whose `other::r--` lets every user read. It showed 2 of 2; the control, without `noacl`, passed.

**The promise.** SEC5: users read only what the source's owners, modes and ACLs allow.

**The cause.** `internal/source/driver/btrfs/item.go:192` copies every xattr on the disk, whether or not the mount enforces ACLs. The kernel on the worker
then goes by the ACL, where `internal/model/access/access.go` (`May`) goes by the mode for others.

**The fix.** The btrfs driver refuses a `noacl` mount, at its start, in `doctor` and before each snapshot. Leaving the ACLs out would miss those that the catalog has
already. Test: `TestAMountThatIgnoresACLsIsRefused`.
