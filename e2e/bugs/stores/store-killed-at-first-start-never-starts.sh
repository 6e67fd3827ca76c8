#!/bin/bash
# A store with an empty disk is killed early in its first start. It takes its own half-written format file for another
# release's, and never starts again. Breaks CAT14, CAT18, STORE4.
#   CONTROL=1   kills it a second later
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
up --source synthetic:1000 --catalogs 1 --stores 3 --workers 1 --rtt 2ms
wait=0
if control; then wait=1; fi
for try in 1 2 3 4 5; do
	must lab wipe store-2
	must python3 - "$LAB/data/store-2/store" $wait "$FARSNAP" node --config "$LAB/store-2.toml" <<'END'
import glob, subprocess, sys, time
store = subprocess.Popen(sys.argv[3:], stderr=subprocess.DEVNULL)
while not glob.glob(sys.argv[1] + '/format-*'):
    assert store.poll() is None
time.sleep(int(sys.argv[2]))
store.kill()
store.wait()
END
	lab start store-2 >/dev/null 2>&1 || bug "after kill $try, the store doesn't start: $(tail -n 1 "$LAB/logs/store-2.log")"
done
within 60 settled || bug "the store doesn't serve: $(problems)"
held "the store starts after each of five kills"
