#!/bin/bash
# The operator keeps the backup of `deployment`, with the CA's key, in backup/ under source.dir.
# The source's next start deletes it, without a word. Breaks BTRFS3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo hello >"$DATA/notes"
describe "$DATA" && node n1 11 "$BOTH"
init && deploy source n1
must at n1 wait >/dev/null
backup=$W/var/source/backup
! control || backup=$W/var/source/backups
mkdir -p "$backup" && must tar -C "$W" -cf "$backup/deployment.tar" deployment sites.toml
stop source && start source
decided() { gone "$(cat "$W/pid/source")" || LIMIT=5 snapshot 2>/dev/null; }
must within 30 decided
[ -s "$backup/deployment.tar" ] || bug "a restart of the source deleted backup/deployment.tar, which it hadn't made"
held "the operator's backup stays"
