#!/bin/bash
# One job gives a kept file, which has one small hole, an ACL for several users. Meanwhile another writes that file, and ends first. The control runs chmod instead.
# Promise (writable.md): a chmod or setfacl "takes nothing of another's contents".
# Cause: digest in layer/entry.go picks its way of hashing by st_blocks, which counts the ACL's block, so the same bytes get another digest.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must job 'echo old >p/table; truncate -s 8K p/table' --pin trial
background job "$(control && echo 'chmod g+w' || echo "setfacl -m $(seq -s, -f u:%g:r 6 14)") p/table; $GATE" --pin trial
first=$!
at_gate
must job 'echo new >p/table' --pin trial
open_gate
must wait $first
found=$(job 'head -c 3 p/table' --pin trial) || broken "the next job failed"
[ "$found" = new ] || bug "a job that only ran setfacl has replaced another's result with '$found'"
held "the written contents stay"
