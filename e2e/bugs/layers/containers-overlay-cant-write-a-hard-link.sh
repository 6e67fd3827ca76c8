#!/bin/bash
# A job starts a container, which lays an overlay of its own over the tree, and appends to a hard-linked file there. That would work at the
# source, and changes nothing in the layer, yet it gets "Too many links". In the control the job has no layer.
# Cause: judgeCopyUp in fusefs/copyup.go knows only that some overlay copies the file, and that the thread has a layer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
echo old >"$DATA/log" && must ln "$DATA/log" "$DATA/other"
must chown -R $ADA:$ADA "$DATA"
site
flags=(--writable --writable-size 64MiB)
! control || flags=()
cat >"$OUT/container" <<'END'
mkdir own && mount -t tmpfs own own && mkdir own/upper own/work own/top
mount -t overlay own -o "lowerdir=$AT,upperdir=own/upper,workdir=own/work,userxattr" own/top
(echo new >>own/top/log && echo written) 2>&1 || true
END
said=$(ada farsnap run --at "$AT" "${flags[@]}" -- unshare --map-root-user --mount sh -e container) || broken "the container failed"
[ "$said" = written ] || bug "the container can't write in its own overlay: $said"
held "the container wrote its file"
