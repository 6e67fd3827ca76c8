#!/bin/bash
# The whole site restarts, and its stores stay down for a pin lifetime. The sweep runs all the while, but renews nothing until they
# answer. They return between two sweeps, and the pin of a queued job lapses at once. Breaks SLURM8 and PIN9.
# In the control the stores are down as long, and the catalog node doesn't restart.
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
echo v1 >"$DATA/version"
site --pin-lifetime 40s
SWEEP=10s slurm
must ada farsnap pin trial >/dev/null
queued=$(submit --hold --farsnap-pin=trial 'cat "$AT/version"') || broken "submit"
must lab kill store-0
if ! control; then
	must lab kill catalog-0
	must lab start catalog-0
fi
sleep 50
within 25 grep -q "can't sweep" "$W/slurm/sweep.log" # It now pauses, if it was waiting.
must lab start store-0
sleep 15
must ada scontrol release "$queued"
within 60 eval 'over "$queued" || [ -n "$(log "$queued")" ]' || broken "the job didn't start"
[ "$(log "$queued")" = v1 ] || bug "the sweep and a majority were up throughout, but the queued job got: $(log "$queued" | head -n 1)"
held "the queued job got its tree"
