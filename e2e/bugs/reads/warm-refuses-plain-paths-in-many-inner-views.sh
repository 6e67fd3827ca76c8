#!/bin/bash
# A job binds a view at 200 directories of another. `warm` refuses plain paths in them, though none leads to the outer view. In the control there are 20.
# Promise (WARM1): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
if control; then count=20; else count=200; fi
mapfile -t runs < <(seq -f "$DATA/runs/run-%g" $count)
mkdir -p "$DATA/p" "${runs[@]}"
echo line >"$DATA/p/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
nested() {
	on worker-0 run --pin outer --at "$DATA" -- "$FARSNAP" run --pin inner --subtree p --at "$W/at" -- \
		unshare -m sh -c "for run in '$DATA'/runs/*; do mount --bind '$W/at' \"\$run\" || exit; done; exec \"\$@\"" sh "$@"
}
must nested ls "${runs[@]/%//input}" >/dev/null
said=$(nested "$FARSNAP" warm "${runs[@]/%//input}" 2>&1) || bug "warm refused files that the job can read: $said"
held "the files are hydrated"
