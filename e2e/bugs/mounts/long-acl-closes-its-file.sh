#!/bin/bash
# Part of K39. A file whose POSIX ACL has over 511 entries gives E2BIG in a mount, to a user who reads it at the source.
# The control's ACL has 511.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file" && chmod 600 "$DATA/file"
must setfacl -m "$(seq -s, -f 'u:%g:r' 5001 "$(control && echo 5507 || echo 5508)")" "$DATA/file"
reads() { timeout 20 setpriv --reuid 5001 --regid 5001 --clear-groups cat "$1/file" >/dev/null 2>"$W/said"; }
must reads "$DATA"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0
reads "$W/job" || bug "$(cat "$W/said")"
held "a user whom the ACL names reads the file"
