#!/bin/bash
# A `directory` source has `hold`, and no `release`. It starts, though the manual says that it needs both. The site must then keep
# every snapshot for ever, while `holds` lists one and `status` says that all is well. Breaks DIR3 and HOLD1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$FS/snaps" "$W/held"
printf '#!/bin/sh\nif [ "$1" = hold ]; then touch "%s/${2##*/}"; else rm -f "%s/${2##*/}"; fi\n' "$W/held" "$W/held" >"$W/tool" && chmod +x "$W/tool"
site_snapshot 1
describe_copies "$FS/snaps" && node n1 11 "$BOTH"
keys="hold = ['$W/tool', 'hold']"
! control || keys+="\nrelease = ['$W/tool', 'release']"
must sed -i "s|^kept_for.*|$keys|" "$W/sites.toml"
if ! said=$("$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" 2>&1); then
	grep -q release <<<"$said" && ! control || broken "init: $said"
	held "init refuses it: $said"
fi
deploy source n1
must at n1 wait >/dev/null
for i in 2 3 4; do echo $i >"$DATA/f" && site_snapshot $i && must snapshot; done
kept() { (cd "$W/held" && echo *); }
only_newest() { [ "$(kept)" = 4 ]; }
within 10 only_newest || bug "the site's tool holds $(kept), holds lists $(at source holds --json | jq -c '[.[].number]'), and status has $(problems source | wc -l) problems"
held "the older snapshots are released"
