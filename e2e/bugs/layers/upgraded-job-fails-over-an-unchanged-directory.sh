#!/bin/bash
# Two jobs share a DIR in a project's setgid directory, and run through the upgrade from ca881442. Each writes a file of its own in a directory
# of root's that is open to all. Nobody changes a mode, yet the second to end fails, and its layer stays. In the control DIR isn't setgid.
# Promise (writable.md): a job fails only "if two changes of one path differ". Running jobs outlast an upgrade (CHANGELOG.md).
# Cause: keepsStyle in layer/restyle.go makes its trial in .farsnap-layer, where it inherits another group than the real copy.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive ca881442 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build ca881442"
FARSNAP=$W/program
must install -m 755 "$old" "$FARSNAP"
mkdir "$DATA/p" && mkdir -m 1777 "$DATA/p/out"
site
install -d -o $ADA -g 50 -m "$(control && echo 770 || echo 2770)" "$KEPT"
member() { (cd "$OUT" && exec setpriv --reuid $ADA --regid $ADA --groups 50 env FARSNAP_CONFIG="$LAB/worker-0.toml" "$W/bin/farsnap" run --at "$AT" --pin trial --writable="$KEPT" --writable-size 64MiB -- sh -ec "cd $AT; $1"); }
must member 'echo 0 >p/out/0'
for n in 1 2; do
	background member "touch $OUT/at-$n; until [ -e $OUT/go-$n ]; do sleep 0.1; done; echo $n >p/out/$n" >"$W/said-$n" 2>&1
	ids[n]=$!
	on_exit "touch $OUT/go-$n"
	must within 60 test -e "$OUT/at-$n"
done
must install -m 755 "$TESTED" "$FARSNAP" && must install -m 755 "$TESTED" "$W/bin/farsnap"
for who in source catalog-0 store-0 worker-0 worker-1; do lab kill $who && must lab start $who; done
for n in 1 2; do
	touch "$OUT/go-$n"
	wait "${ids[n]}" || bug "nobody changed a mode, and job $n failed: $(cat "$W/said-$n")"
done
held "both jobs succeeded"
