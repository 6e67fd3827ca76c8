// Package commandtest makes programs for tests of the command driver.
package commandtest

// Script returns a bash script that answers the verbs of a pattern with answer. Its arguments, "$@", are a call of
// deploy/command/btrfs-snapshots: the program, the tree, the folder, the verb and its names. It answers
// the other verbs as that would, and where it can without starting Python.
func Script(verbs, answer string) string {
	return `case $4 in
` + verbs + `) ` + answer + ` ;;
take) btrfs -q subvolume snapshot -r "$2" "$3/$5" && printf 'end 0\0' ;;
release) { [ ! -e "$3/$5" ] || btrfs -q subvolume delete "$3/$5"; } && printf 'end 0\0' ;;
list) shopt -s nullglob; n=0; for s in "$3"/*; do printf '%s %s\0' "${s##*/}" "$s"; n=$((n + 1)); done; printf 'end %d\0' $n ;;
*) exec "$@" ;;
esac`
}
