#!/bin/bash
# A job with --writable works as it would at the source. Here it opens a hard-linked file, removes that name, and then maps it shared.
# In the control the second name is a copy.
# Cause: overlayfs copies such a file up to count its other names, and after any copy-up the view fails shared mappings (fusefs/copies.go).
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
must install -d -o $ADA "$DATA/p"
printf old >"$DATA/p/one" && chown $ADA "$DATA/p/one"
must "$(control && echo cp || echo ln)" "$DATA/p/one" "$DATA/p/other"
site
got=$(job "exec 5<p/one; rm p/one; python3 -c 'import mmap; print(mmap.mmap(5, 0, mmap.MAP_SHARED, mmap.PROT_READ)[:].decode())'" 2>"$W/said") || {
	grep -q "would give old bytes" "$W/said" || broken "the job failed: $(cat "$W/said")"
	bug "nothing had written the file, but the job failed: $(xargs -0 <"$W/said")"
}
[ "$got" = old ] || bug "the mapping showed \"$got\""
held "the mapping showed the file"
