package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

var (
	replayed    = flag.String("replay", "", "a glob of recorded starts for TestReplay")
	replayViews = flag.Int("replay-views", 1, "that play each of those at once")
	replayLink  = flag.Float64("replay-link", 500, "MB a second")
	replayWaits = flag.Bool("replay-waits", false, "print each wait for the source")
)

// recordedRead follows the one before it by the time for which the program computed.
type recordedRead struct {
	after          time.Duration
	path           string
	offset, length int64
}

// TestReplay prints what cold starts of real programs would wait for, without the noise of busy cores.
// NAME.tree is the output of find -type f -printf '%m %s %P\n'. NAME.reads has a line for each read: when it
// ended in milliseconds, how many microseconds it took, its path, its offset and its length.
func TestReplay(t *testing.T) {
	if *replayed == "" {
		t.Skip("needs -replay")
	}
	names, err := filepath.Glob(*replayed)
	require.NoError(t, err)
	for _, name := range names {
		reads, computed := readRecording(t, name)
		listing, err := os.ReadFile(strings.TrimSuffix(name, ".reads") + ".tree")
		require.NoError(t, err)
		withRig(t, Scenario{Workers: *replayViews, Files: 1e5, LinkMBps: *replayLink}, func(r rig) {
			files := r.layOutListing(string(listing))
			for _, n := range slices.Concat(r.agents, r.stores) {
				n.cpu.count, n.nic.rate, n.cpuPerByte = 16, 3e9, 0.5e-9 // Only the link and the source are limits.
			}
			started, waits := time.Now(), 0
			r.together(func(worker int) {
				for _, read := range reads {
					time.Sleep(read.after)
					asked := time.Now()
					r.read(worker, files[read.path], read.offset, read.offset+read.length)
					if took := time.Since(asked); worker == 0 && took > coldDelay/4 {
						if waits++; *replayWaits {
							fmt.Printf("%.2f s: %d ms for %s at %d of %d\n", asked.Sub(started).Seconds(), took.Milliseconds(), read.path, read.offset, files[read.path].Size)
						}
					}
				}
			})
			waited := time.Since(started) - computed
			_, link := r.settled(0)
			fmt.Printf("%-14s computed %.1f s, waited %.2f s in %d waits; %d MiB in %d blocks\n", filepath.Base(name), computed.Seconds(), waited.Seconds(), waits, link>>20, len(r.wan.blocks))
		})
	}
}

func readRecording(t *testing.T, name string) (reads []recordedRead, computed time.Duration) {
	text, err := os.ReadFile(name)
	require.NoError(t, err)
	var last time.Duration
	for line := range strings.Lines(string(text)) {
		var read recordedRead
		var ended, took time.Duration
		_, err := fmt.Sscan(line, &ended, &took, &read.path, &read.offset, &read.length)
		require.NoError(t, err, line)
		if len(reads) > 0 {
			read.after = max((ended-last)*1e6-took*1e3, 0)
		}
		reads, computed, last = append(reads, read), computed+read.after, ended
	}
	return reads, computed
}

func (r rig) layOutListing(listing string) (byPath map[string]*tree.Entry) {
	var code []*tree.Entry
	r.layOut(func(made madeTree) {
		for line := range strings.Lines(listing) {
			var mode uint32
			var size int64
			_, err := fmt.Sscanf(line, "%o %d", &mode, &size)
			require.NoError(r.t, err, line)
			file := made.file(strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 3)[2], size)
			if file.Mode |= mode; mode&0o111 != 0 || strings.Contains(file.Name, ".so") {
				code = append(code, file)
			}
		}
		byPath = made.byPath
	})
	r.makeCode(code)
	return byPath
}
