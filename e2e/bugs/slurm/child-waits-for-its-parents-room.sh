#!/bin/bash
# No job stays held for another's end. A job whose input takes its user's room submits another
# with an input of its own, and waits for that one. The child must not wait for the room, which only the parent's end frees. The control's child has a small input.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 12M /dev/urandom >"$DATA/parents"
head -c "$(control && echo 1M || echo 12M)" /dev/urandom >"$DATA/childs"
site --store-capacity 64MB
slurm
id=$(submit --hold --farsnap-warm=parents 'sbatch --quiet --wait --hold --farsnap-warm=childs --job-name=child --wrap true')
child() { as 0 squeue -h --states=all --name=child -o '%T %k' | grep .; }
within 60 child >/dev/null || broken "the child wasn't submitted"
within 30 in_state "$id" COMPLETED || bug "after 30 s the parent still waits, and the child is $(child)"
held "both jobs ran"
