# shellcheck shell=bash
# An upgrade from d25255d in which the source may start twice. Source it after ../lib.sh.
if [ -z "${FARSNAP_OLD:-}" ]; then
	FARSNAP_OLD=$W/old/farsnap
	{ mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
fi
. "$(dirname "$0")/../operator/common.bash"
NEW=$FARSNAP FARSNAP=$FARSNAP_OLD
holds() { at source holds --json | jq -r '[.[].number] | join(" ")'; }
head_number() { at w1 status --json | jq .head.number; }
only_head() { [ "$(holds)" = "$(head_number)" ]; }
has_taken() { [ "$(at source holds --json | jq '[.[].number] | max')" -gt "$1" ]; }

# upgrade_in_two_starts CHANGE BETWEEN: takes a described source through it, and gives the verdict. The first command
# makes a new snapshot possible, and the second follows the new source's first start.
upgrade_in_two_starts() {
	local head
	node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$CATALOG"
	worker w1
	init && deploy source n1 n2 n3 w1
	must at w1 wait >/dev/null
	"$1" && must snapshot
	must within 30 only_head
	head=$(head_number)

	stop w1 n1 n2 n3 source
	use_new
	"$1" && start source
	must within 30 has_taken "$head" 2>/dev/null
	"$2"
	start n1 n2 n3 w1
	must at w1 wait >/dev/null
	"$1" && must snapshot
	within 30 only_head || bug "with no pin and the head at $(head_number), the source holds $(holds): $(problems n1)"
	held "the source holds only the head"
}
