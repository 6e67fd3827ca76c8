# shellcheck shell=bash
# Helpers for the scripts in this folder. Source it after ../lib.sh.
. "$(dirname "$0")/../clients/common.bash"

now_ms() { date +%s%3N; }

# read_files DIR FIRST LAST [PAUSE]: reads fFIRST to fLAST in order, and computes for PAUSE seconds after each.
read_files() {
	python3 - "$@" <<'PY'
import sys, time
for i in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
    with open(f"{sys.argv[1]}/f{i}", "rb") as f:
        f.read()
    time.sleep(float(sys.argv[4]) if len(sys.argv) > 4 else 0)
PY
}
