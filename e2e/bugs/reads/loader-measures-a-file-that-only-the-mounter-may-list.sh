#!/bin/bash
# Users learn only what the source allows (SEC3). Alice's job loads a common program, and amid that a world-readable file in a directory that only she may list.
# Bob loads only that program, through her `mount`. The loader takes her file too, and `read_bytes` in his `status --json` gives him its size.
# In the control her job leaves that file out. It needs jq.
# Cause: the mapper (reader/view/mapper.go) judges a list's names by the mounter's rights, and the loader needs only the reader's right to search.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
ALICE=61001 BOB=61002
btrfs_source 300M
secret=$((101000 + RANDOM % 100 * 1000 + 1 + RANDOM % 999))
files "$DATA/env" 400 1000
mkdir "$DATA/alice"
head -c $secret /dev/urandom >"$DATA/alice/review.txt"
chmod -R a+rX "$DATA" && chown -R $ALICE "$DATA/alice" && chmod 711 "$DATA/alice"
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --stores 1 --rtt 2ms
must install -m 755 "$FARSNAP" "$W/program"
cat >"$W/job.sh" <<'SH'
cd "$FARSNAP_ROOT" || exit 9
for i in $(seq 0 399); do
	cat "env/f$i" >/dev/null && sleep 0.02 || exit 9
	[ "$i" != 200 ] || cat "$1" >/dev/null || exit 9
done
sleep 4
SH
chmod a+r "$W/job.sh"
as() { FARSNAP_CONFIG=$LAB/worker-$2.toml timeout -k 5 120 setpriv --reuid "$1" --regid "$1" --clear-groups "${@:3}"; }
cd / || broken "no root directory"
must as $ALICE 0 "$W/program" run --at "$W/at" -- sh "$W/job.sh" "$(control && echo /dev/null || echo alice/review.txt)"
must install -d -o $ALICE "$W/hers"
must as $ALICE 1 "$W/program" mount "$W/hers" >/dev/null
FARSNAP_ROOT=$W/hers must as $BOB 1 sh "$W/job.sh" /dev/null
must as $BOB 1 "$W/program" status --json >"$W/status"
seen=$(jq '[.. | .stats?.read_bytes? // empty] | max // 0' "$W/status")
[ $((seen % 1000)) != $((secret % 1000)) ] || bug "Bob read 400,000 bytes and is told of $seen, and the file that he can't list has $secret"
held "Bob read 400,000 bytes and is told of $seen; the file that he can't list has $secret"
