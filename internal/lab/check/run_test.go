package check_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/check"
	"farsnap/internal/lab/labtest"
)

func TestEveryPromiseHoldsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed, source := range []string{"synthetic", "btrfs", "directory"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			if source != "synthetic" {
				testenv.NeedRoot(t)
				testenv.NeedPrograms(t, "mkfs.btrfs", "btrfs")
			}
			// These judge by the clock.
			leftOut := []string{"bad-parents", "wrong-lists"}
			faults := slices.DeleteFunc(check.FaultNames(), func(name string) bool { return slices.Contains(leftOut, name) })
			// The program judges, since under the race detector that would take longer than the run.
			cmd := exec.CommandContext(t.Context(), labtest.Program(t), "lab", "check", "--json", "--for=0", "--rate=200",
				"--seed", fmt.Sprint(seed+1), "--source", source, "--faults", strings.Join(faults, ","))
			cmd.Stderr = t.Output()
			output, err := cmd.Output()
			var report check.Report
			require.NoError(t, json.Unmarshal(output, &report), "no verdict: %v", err)
			var text strings.Builder
			report.Print(&text)
			require.True(t, report.Passed, text.String())
			require.NoError(t, err)
			t.Log(text.String())
			if len(report.LeftOut) > 0 {
				testenv.Need(t, "every kind of fault", fmt.Errorf("left out %v", report.LeftOut))
			}
		})
	}
}

func TestRecordAndJudgeRunByThemselves(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Synthetic: &config.Synthetic{Files: 3000, Seed: 9}, Interval: config.Duration(time.Second)})
	record := filepath.Join(t.TempDir(), "w.record")
	l.Run("worker-0", "lab", "check", "record", record, "--for=25s", "--mounts=0", "--library=4", "--rate=300", "--seed=1")

	var report check.Report
	require.NoError(t, json.Unmarshal([]byte(l.Run("worker-0", "lab", "check", "judge", "--files=3k", "--seed=9", "--json", record)), &report))
	require.True(t, report.Passed)

	output, err := l.Command("worker-0", "lab", "check", "judge", "--files=3k", "--seed=8", record).Output()
	require.Error(t, err)
	require.Contains(t, string(output), "FAIL  one-snapshot")
}
