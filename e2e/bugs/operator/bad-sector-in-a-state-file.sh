#!/bin/bash
# A small state file, which the daemon can do without, gives EIO. It is not taken for damaged, so the daemon never starts again.
# Breaks CAT19, CAT2, SRC2. In the control the same files are damaged, but the disk returns them without an error.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
up --source synthetic:1K --stores 2 --workers 1 --rtt 2ms
must on worker-0 pin job >/dev/null
sleep 1
dead=()
for target in source:ledger.json catalog-1:member.json store-0:witness.json; do
	who=${target%:*} dir=$LAB/data/${target%:*}
	checked_disk "$who"
	file=$(find "$dir" -name "${target#*:}")
	# Padded, so that btrfs gives it a block of its own.
	must dd if=/dev/urandom of="$file" bs=4096 seek=1 count=2 conv=notrunc status=none
	control || spoil "$dir" "$file" 1
	said=$(lab start "$who" 2>&1) || dead+=("$who (${said//$W\//})")
done
[ ${#dead[@]} = 0 ] || bug "these didn't start: ${dead[*]//$'\n'/ }"
held "all three started"
