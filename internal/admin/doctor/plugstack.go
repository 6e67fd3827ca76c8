package doctor

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"farsnap/internal/worker/slurm"
)

// plugstack finds a flag that Slurm would give twice to `farsnap slurm attach`, or lines that can't work side by side. Either would fail every step.
func (r *Report) plugstack() {
	main := filepath.Join(filepath.Dir(cmp.Or(os.Getenv("SLURM_CONF"), "/etc/slurm/slurm.conf")), "plugstack.conf")
	included, _ := filepath.Glob(main + ".d/*.conf")
	var lines [][]string
	for _, file := range append(included, main) {
		text, _ := os.ReadFile(file) // A machine without Slurm has none.
		for line := range strings.Lines(string(text)) {
			line, _, _ = strings.Cut(line, "#")
			words, values := append(strings.Fields(line), ""), map[string]string{}
			if !slices.Contains(words, "attach") {
				continue
			}
			lines = append(lines, words)
			for i, word := range words {
				name, value, joined := strings.Cut(word, "=")
				if !strings.HasPrefix(name, "--") {
					continue
				} else if !joined {
					value = words[i+1]
				}
				if earlier, given := values[name]; given && earlier != value {
					r.add("slurm", Failure, "keep only the last", "%s gives %s two values, so no step could start", file, name)
				}
				values[name] = value
			}
		}
	}
	if _, err := slurm.Trees(lines); err != nil {
		r.explained("slurm", Failure, main+": "+err.Error())
	}
}
