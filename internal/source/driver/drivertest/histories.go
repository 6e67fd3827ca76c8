package drivertest

import (
	"os/exec"

	"github.com/stretchr/testify/require"
)

// scripts are the histories that replicators are known to get wrong. Each has a
// directory of its own, and a snapshot follows each shell command.
var scripts = map[string][]string{
	"rename-then-overwrite":  {"echo one >a", "mv a b; echo two >a", "echo new >b; mv a c; mv b a"},
	"swap":                   {"echo one >a; echo two >b; touch -r a b", "mv a t; mv b a; mv t b"},
	"same-size-and-mtime":    {"echo one >a; touch -d @1000 a", "echo two >a; touch -d @1000 a", "rm a; echo six >a; touch -d @1000 a"},
	"file-to-directory":      {"echo one >a", "rm a; mkdir a; echo two >a/a", "rm -r a; ln -s b a", "rm a; echo six >a"},
	"move-a-directory":       {"mkdir -p a/b c; seq 300 | (cd a/b; xargs touch)", "mv a/b c; rmdir a", "mv c/b/7 .; rm -r c"},
	"invert":                 {"mkdir -p a/b; echo one >a/f; echo two >a/b/f", "mv a/b t; mv a t/a; mv t b", "mv b/a .; rm -r b"},
	"hard-links":             {"mkdir d; echo one >a; ln a b; ln a d/c", "rm a", "echo two >>d/c", "cp -p b t; mv t b", "ln d/c d/e; ln d/c f", "rm -r d f"},
	"sparse":                 {"truncate -s 3M a; seq 9999 >>a", "fallocate -p -o 3M -l 8K a", "truncate -s 1M a; truncate -s 4M a"},
	"odd-names-and-times":    {`touch "$(printf '\377\n x')" $(printf %0255d 0)`, "touch -d @-86400.5 ./*", "mkfifo p; chmod 4751 0*"},
	"attributes-of-the-top":  {"chmod 750 ..", "chmod 755 .."},
	"a-link-changes-targets": {"ln -s one a", "ln -sfn two a"},
}

// Histories runs the scripts side by side, and compares every pair of snapshots.
func Histories(h *Harness) {
	var taken []*Taken
	for step, more := 0, true; more; step++ {
		more = false
		for name, script := range scripts {
			if step < len(script) {
				more = true
				out, err := exec.Command("sh", "-ec", `mkdir -p "$0"; cd "$0"; `+script[step], h.Live+"/"+name).CombinedOutput()
				require.NoError(h.t, err, "%s: %s", name, out)
			}
		}
		newer := h.Take()
		for _, older := range taken {
			h.Changes(older, newer)
		}
		taken = append(taken, newer)
	}
	for _, s := range taken {
		h.ReadAll(s)
	}
}
