#!/bin/bash
# A job with --farsnap-subtree warms its inputs by a path or glob that begins above the subtree, as in '/data/**/*.tar'. That
# warms the newest snapshot, and all of the tree. It exits 0 with the job's own files cold. Breaks WARM1, WARM3, SLURM1.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/projects/vision" "$DATA/projects/speech"
for name in vision speech; do head -c 100000 /dev/urandom >"$DATA/projects/$name/1.tar"; done
site --workers 2
slurm
flags=(--farsnap-subtree=projects/vision)
! control || flags=()

job=$(submit "${flags[@]}" "echo started; until [ -e go ]; do sleep 0.2; done; cd $AT
	farsnap warm --json '**/*.tar' >$OUT/warm && farsnap estimate --json projects/vision/1.tar >$OUT/left") || broken "sbatch failed"
within 30 said "$job" started || broken "the job didn't start"
head -c 100000 /dev/urandom >"$DATA/projects/vision/1.tar"
must snap >/dev/null
touch "$OUT/go"
within 40 over "$job" || broken "the job didn't end"
if [ ! -s "$OUT/left" ]; then
	! control && said "$job" farsnap: || broken "the job failed: $(log "$job")"
	held "warm said: $(log "$job" | tail -1)"
fi
got="warm took $(jq .files "$OUT/warm") files and exited 0, and $(jq .missing_bytes "$OUT/left") bytes of the job's shard are cold"
[ "$(jq .missing_bytes "$OUT/left")" = 0 ] || bug "$got"
held "$got"
