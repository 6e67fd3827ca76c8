#!/bin/bash
# A job with --writable works as it would at the source. Here it has a DIR, and changes the mode of a hard-linked file before it writes that.
# The file's other name must show the write. The control leaves the chmod out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
echo old >"$DATA/one" && ln "$DATA/one" "$DATA/other" && chown $ADA "$DATA/one"
site
got=$(ada farsnap run --at "$AT" --writable="$KEPT" --writable-size 64MiB -- \
	sh -ec "cd $AT; $(control || echo 'chmod u+w one;') echo new >one; cat other") || bug "the change was refused"
[ "$got" = new ] || bug "after the job had written \"new\", the file's other name has \"$got\""
held "both names show the write"
