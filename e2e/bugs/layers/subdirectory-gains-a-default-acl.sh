#!/bin/bash
# A job makes out/own, and then gives only out a default ACL for bob. The next job writes a file in out/own, with umask 077.
# In the control, the first job writes it.
# Promise (writable.md): files keep their modes and ACLs, and the next job starts with them.
# Cause: at the copy in, a new directory inherits its parent's default ACL, and setAttributes in layer/attributes.go removes that only on the way out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
write='umask 077; echo secret >p/out/own/key'
must job "mkdir -p p/out/own; setfacl -d -m u:$BOB:rX p/out; $(! control || echo "$write")" --pin trial
control || must job "$write" --pin trial
must test -s "$KEPT/p/out/own/key"
! as $BOB grep -s secret "$KEPT/p/out/own/key" ||
	bug "bob reads a file made with umask 077, as its directory has gained: $(getfacl -cdnp "$KEPT/p/out/own" | xargs)"
held "the directory has no default ACL, and the file is private"
