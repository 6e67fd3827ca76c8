#!/bin/bash
# Users learn only what the source allows (SEC3). Alice's job loads a common program, and then a file in a directory that Bob may not enter.
# Bob loads only that program. His view follows her reading list into that file, and his `status --json` gives him its size to the byte.
# In the control her job leaves that file out. It needs jq.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
secret=$((101000 + RANDOM % 100 * 1000 + 1 + RANDOM % 999))
files "$DATA/env" 200 1000
mkdir "$DATA/alice"
head -c $secret /dev/urandom >"$DATA/alice/review.txt"
chmod -R a+rX "$DATA" && chown -R 61001 "$DATA/alice" && chmod -R go= "$DATA/alice"
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --stores 1 --rtt 2ms
must install -m 755 "$FARSNAP" "$W/program"
cat >"$W/job.sh" <<'SH'
cd "$FARSNAP_ROOT" || exit 9
for i in $(seq 0 199); do cat "env/f$i" >/dev/null && sleep 0.005 || exit 9; done
cat "$2" >/dev/null && sleep 4 && "$1" status --json
SH
chmod a+r "$W/job.sh"
job() { FARSNAP_CONFIG=$LAB/worker-$1.toml timeout -k 5 80 setpriv --reuid "$2" --regid "$2" --clear-groups "$W/program" run --at "$W/at" -- sh "$W/job.sh" "$W/program" "$3" >"$W/status"; }
cd / || broken "no root directory"
must job 0 61001 "$(control && echo /dev/null || echo alice/review.txt)"
must job 1 61002 /dev/null
seen=$(jq '[.. | .prefetch?.list? // empty | .fetched_bytes - .read_bytes] | max' "$W/status") && [ "$seen" != null ] || broken "no status"
[ "$seen" -lt $secret ] || [ $(((seen - secret) % 1000)) != 0 ] || bug "Bob's list fetched $seen bytes that he didn't read, and the file that is closed to him has $secret"
held "Bob's list fetched $seen bytes that he didn't read, and the closed file has $secret"
