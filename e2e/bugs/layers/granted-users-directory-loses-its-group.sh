#!/bin/bash
# A project's directory is setgid, and ada, who isn't in its group, may write there by an ACL and a default ACL. A job makes out/sub. The next job
# makes a file in each. In the control the project has no default ACL.
# Promise (writable.md): the next job starts as the last one ended; modes are kept. The fix of next-jobs-files-get-another-group.sh misses this.
# Cause: writer.mkdir removes the inherited ACL, and setAttributes sets it again, at which the kernel takes the setgid bit from one who isn't in the group.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -m 2770 -o $BOB -g 50 "$DATA/p"
must setfacl -m "u:$ADA:rwx" "$DATA/p"
control || must setfacl -dm "u:$ADA:rwx" "$DATA/p"
site
look='touch p/out/f p/out/sub/f; stat -c "%n %a %g" p/out p/out/f p/out/sub p/out/sub/f | xargs; rm p/out/f p/out/sub/f'
first=$(job "mkdir -p p/out/sub; $look" --pin trial) || broken "the first job failed"
next=$(job "$look" --pin trial) || broken "the next job failed"
[ "$first" = "$next" ] || bug "the first job had $first, and the next has $next"
held "both had $first"
