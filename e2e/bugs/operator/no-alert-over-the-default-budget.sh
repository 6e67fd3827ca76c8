#!/bin/bash
# With no hold_budget, holds take more than the default one and the link is down. `status` says so, but the source exports a budget
# of 0, so FarsnapHoldsOverBudget can never fire. The control sets a budget. Needs prometheus. Breaks OPS12, OPS14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
command -v prometheus >/dev/null || broken "prometheus isn't installed"
btrfs_source 1G
must fallocate -l 600M "$DATA/large"
SOURCE_KEYS="status = '$NET.1:7480'"
! control || SOURCE_KEYS+=$'\nhold_budget = "400 MB"'
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE"
init && deploy source c1 s1
must at c1 wait >/dev/null
must at c1 pin train >/dev/null
stop c1 s1
rm "$DATA/large" && must at source snapshot >/dev/null
cat >"$W/prometheus.yml" <<END
global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: [$PWD/deploy/prometheus/farsnap.rules.yml]
scrape_configs: [{job_name: farsnap, static_configs: [{targets: ["$NET.1:7480"]}]}]
END
background prometheus --config.file="$W/prometheus.yml" --storage.tsdb.path="$W/tsdb" --web.listen-address="$NET.99:9090" 2>"$W/log/prometheus.log"
disown
ask() { curl -s --noproxy '*' "http://$NET.99:9090/api/v1/$1"; }
metric() { ask "query?query=farsnap_source_$1" | jq -r '.data.result[].value[1]' | grep .; }
over() { problems source | grep '^holds \(are filling\|take\)'; }
must within 70 over
must within 20 metric held_bytes >/dev/null

# It fires only after an hour, so pending will do.
pending() { ask alerts | grep -q FarsnapHoldsOverBudget; }
within 15 pending && held "the alert is pending"
bug "the alert isn't pending. The source exports $(metric held_bytes) bytes held, and a budget of $(metric hold_budget_bytes)"
