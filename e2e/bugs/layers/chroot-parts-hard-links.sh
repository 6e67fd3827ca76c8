#!/bin/bash
# A job works in a root file system that lies in its view, with chroot, and appends to a hard-linked file there.
# The file's other name must show that. In the control the same program runs without chroot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/rootfs"
echo old >"$DATA/rootfs/a"
ln "$DATA/rootfs/a" "$DATA/rootfs/b"
chown -R $ADA:$ADA "$DATA/rootfs"
site
cat >"$W/work.py" <<'END'
import os, sys
os.chdir("rootfs")
if not sys.argv[1]:
    os.chroot(".")
try:
    with open("a", "ab") as f:
        f.write(b"new\n")
except OSError:
    sys.exit(print("refused"))
print(*open("b", "rb").read().decode().split())
END
got=$(job "unshare -r python3 $W/work.py '${CONTROL:-}'") || broken "the job failed"
[ "$got" = "old new" ] || bug "the job appended \"new\" to a, and its other name b reads \"$got\"; DIR has only: $(ls "$KEPT/rootfs")"
held "the job got: $got"
