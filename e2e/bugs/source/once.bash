# shellcheck shell=bash
# A site with `kept_for` whose pin fits in the stores once, but not twice. Source it after ../helpers/restores.bash.

next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
kept() { on catalog-0 status --json | jq '(.stores.kept_bytes // 0) / 1048576 | floor'; }
expire() { reconfigure source -e "s/^kept_for.*/kept_for = '20s'/" -e "s/^interval.*/interval = '2s'/"; }
read_mib() { awk '/^rchar/ { print int($2 / 1048576) }' "/proc/$(pid store-0)/io"; }
# tried: returns once the next try has failed. Each has the stores read all that they keep.
tried() {
	local before now
	before=$(read_mib)
	within 100 eval '[ $(($(read_mib) - before)) -ge 12 ]' || return
	while now=$(read_mib) && [ "$now" != "$before" ]; do before=$now && sleep 1.5; done
}
# resting SECONDS: returns just after a try that came that long after the one before. The next rest is no shorter.
resting() {
	local since
	while since=$SECONDS && tried; do [ $((SECONDS - since)) -lt "$1" ] || return 0; done
	return 1
}
