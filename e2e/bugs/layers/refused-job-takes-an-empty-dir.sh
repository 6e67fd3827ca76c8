#!/bin/bash
# Two users may write an empty directory. One's Slurm job gives it as DIR, and is refused for a subtree that doesn't exist. The directory is no
# longer empty, and the other user can't use it. In the control the refused job has another DIR.
# Promise (LAYER5): a job takes a DIR that is new or empty. No job has kept anything in this one.
# Cause: the plug-in made .farsnap-layer, with mode 700, before the job had its view.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
site
slurm
mkdir -m 1777 "$KEPT"
id=$(submit --farsnap-subtree=missing --farsnap-writable="$KEPT$(! control || echo -other)" --farsnap-writable-size=64MiB true)
must within 60 over "$id"
must in_state "$id" FAILED
said=$(as $BOB farsnap run --at "$AT" --writable="$KEPT" --writable-size 64MiB -- true 2>&1) && held "the other user's job ran"
[[ $said == *.farsnap-layer* ]] || broken "$said"
bug "a refused job has left $(ls -A "$KEPT") in an empty DIR, and the next is told: $said"
