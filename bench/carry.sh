#!/bin/bash
# Measures the rate of streams, and the CPU-seconds that each daemon spends on a GB: cold, and then hydrated
# but only on the stores' disks. Every byte is checked. It needs root, and room for three times $GIBIBYTES
# in $TMPDIR, of which the stores' two thirds go to $STORES_DIR if that is set.
#
#   bench/carry.sh FARSNAP [OPTION OF lab up]...
#   GIBIBYTES=16 STREAMS=32 WORKERS=4 bench/carry.sh farsnap --rate 0 --rtt 1ms --stores 4
set -euo pipefail
farsnap=$(realpath "$(command -v "$1")")
shift
gibibytes=${GIBIBYTES:-4} streams=${STREAMS:-8} workers=${WORKERS:-1}
scratch=$(mktemp -d)
stores=$(mktemp -d -p "${STORES_DIR:-$scratch}")
lab=$stores/lab
trap '"$farsnap" lab down "$lab" >/dev/null; rm -rf "${scratch:?}" "${stores:?}"' EXIT

# Each stream reads two files of noise. Set 0 only has the daemons and the link reach their pace.
files=$((2 * streams)) size=$((gibibytes * 2 ** 30 / (2 * streams)))
mkdir -p "$scratch"/{copies/1/{0,1},at}
cd "$scratch/copies/1"
seq "$files" | xargs -P "$(nproc)" -I{} sh -c "head -c $((size / 4)) /dev/urandom >0/{} && head -c $size /dev/urandom >1/{}"
for set in 0 1; do
	seq "$files" | xargs -P "$(nproc)" -I{} cksum "$set/{}" | sort >"$scratch/sums-$set"
done
cd "$scratch"
"$farsnap" publish copies/1 >/dev/null
"$farsnap" lab up "$lab" --source "directory:$scratch/copies/*" --catalogs 1 --workers $((2 * workers)) --neighbours=false \
	--store-capacity "$((3 * gibibytes))GiB" "$@" >/dev/null

# ticks prints those of the processes whose command lines have that text.
ticks() {
	pgrep -f -- "$1" | while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'
}
sample() {
	echo "$(ticks "source --config $lab/") $(ticks "node --config $lab/store") $(ticks "agent --config $lab/") $(ticks "lab link $lab ") $(date +%s.%N)"
}

# measure has the workers from that one on read a set, each its share.
measure() {
	local name=$1 set=$2 first=$3 before jobs=()
	before=$(sample)
	for ((w = 0; w < workers; w++)); do
		seq $((w + 1)) "$workers" "$files" |
			"$farsnap" run --config "$lab/worker-$((first + w)).toml" --at "$scratch/at" -- \
				env -C "$scratch/at" xargs -P $(((streams + workers - 1) / workers)) -I{} cksum "$set/{}" >"read-$w" &
		jobs+=($!)
	done
	for job in "${jobs[@]}"; do wait "$job"; done
	echo "$before $(sample)" | awk -v name="$name" -v tick="$(getconf CLK_TCK)" -v bytes="$(cat read-* | awk '{ sum += $2 } END { printf "%.0f", sum }')" '{
		gb = bytes / 1e9
		for (i = 1; i <= 4; i++) cpu[i] = ($(i + 5) - $i) / tick / gb
		printf "%s: %.2f GB/s; s/GB: daemons %.2f (source %.2f, stores %.2f, agents %.2f), emulated link %.2f\n",
			name, gb / ($10 - $5), cpu[1] + cpu[2] + cpu[3], cpu[1], cpu[2], cpu[3], cpu[4]
	}'
	sort read-* | cmp - "sums-$set"
}

measure start 0 0
measure cold 1 0
"$farsnap" evict --config "$lab/worker-0.toml" / >/dev/null
"$farsnap" warm --config "$lab/worker-0.toml" 1 >/dev/null
measure hydrated 1 "$workers"
