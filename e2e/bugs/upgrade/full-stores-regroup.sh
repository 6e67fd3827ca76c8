#!/bin/bash
# Five full stores of c593eaaa, with one copy of each hydrated block, are upgraded, one of them late, under a mount that
# the old agent made. Nearly every block then belongs elsewhere. None may be evicted or cross the link again, and no read may hang.
#   EVACUATED=1        only the run with 20 MiB of evacuated files too, and 20 MiB of cold reads before the last store. Only those may evict
#   IDLE=1             with that, no cold reads
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
[ -n "${EVACUATED:-}" ] || said=$(env EVACUATED=1 FARSNAP_OLD=$FARSNAP FARSNAP=$TESTED "$0") || verdict $? "${said##*$'\n'}"
btrfs_source 2G
for dir in evacuated hydrated cold{1..5}; do fill "$DATA/$dir" 20 1M && sums "$DATA/$dir" >"$W/$dir"; done
fill "$DATA/filler" 100 10M
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
sed -i '/^\[destination\]/a copies = 1' "$W/sites.toml"
for m in {1..5}; do machine "$m" 1; done
deploy
must settle 5 at cat
must mount_at job w0 --pin job
at w1 warm --pin job filler >/dev/null 2>&1 # It fails, since not all fits.
if [ -n "${EVACUATED:-}" ]; then
	fill "$DATA/evacuated" 20 1M
	must at source snapshot --wait >/dev/null
	must within 90 released 1 at source
fi
must at w1 warm --pin job hydrated >/dev/null 2>&1

# upgrade VERB MACHINE
upgrade() {
	kill "$(cat "$W/pid/$2")" && must within 20 gone "$(cat "$W/pid/$2")"
	background "$FARSNAP" "$1" --config "$W/deployment/machines/$2/farsnap.toml" >>"$W/log/$2.log" 2>&1 </dev/null
	echo $! >"$W/pid/$2"
	disown
}
reads() { [ "$(good "$W/$1/$2" "$W/$2" 60)" = 20 ] || bug "the $2 files don't read in the mount $1"; }
sent() { at source status --json | jq '[.link.classes[].raw_bytes] | add // 0'; }
# evictions COUNT: the bytes that the first stores have evicted since their upgrade.
evictions() {
	curl -sf --noproxy '*' "http://$NET.[11-1$1]:27480/metrics" |
		awk -v count="$1" '$1 == "farsnap_store_evicted_bytes_total" { sum += $2; n++ } END { printf "%d\n", sum; exit n != count }'
}
cold() { at w1 estimate --pin job --json filler 2>/dev/null | jq .missing_bytes; }

sleep 3 # Eviction ends.
before=$(sent) evicted=$(cold)
[ "$evicted" -gt 0 ] || broken "the stores aren't full"
FARSNAP=$TESTED
for m in {1..5}; do printf '\n[status]\nlisten = "%s"\n' "$NET.1$m:27480" >>"$W/deployment/machines/m$m-d1/farsnap.toml"; done
upgrade source source
for m in cat m{1..4}-d1; do upgrade node "$m"; done
upgrade agent w0 && upgrade agent w1
must within 60 mount_at new w1 --pin job
must within 60 evictions 4 >/dev/null
allowed=$(evictions 4)
[ "$allowed" = 0 ] || bug "$allowed bytes were evicted before the last store was upgraded"
[[ -z ${EVACUATED:-} || -n ${IDLE:-} ]] || { reads job cold1 && sleep 3 && before=$(sent) allowed=$(evictions 4); }
upgrade node m5-d1
settle 5 at cat || bug "the stores don't settle: $(at cat status)"
reads new hydrated && reads job hydrated
[ -z "${EVACUATED:-}" ] || { reads new evacuated && reads job evacuated; }
lost=$(($(cold) - evicted))
[ $lost -ge 0 ] && [ $lost -le $allowed ] || bug "$lost hydrated bytes were lost"
all=$(evictions 5) || broken "no metrics"
[ "$all" = "$allowed" ] || bug "$((all - allowed)) bytes were evicted for the move"
[ $(($(sent) - before)) -lt $((1 << 16)) ] || bug "$(($(sent) - before)) bytes crossed again"
for m in {1..5}; do reads job "cold$m"; done
held "nothing was lost, and $(find "$W/var" -name 'grouped*' | wc -l) of 5 full stores have moved all their blocks"
