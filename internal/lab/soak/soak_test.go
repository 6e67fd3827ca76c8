package soak_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/soak"
)

func TestAShortSoak(t *testing.T) {
	testenv.NeedFUSE(t)
	dir := labtest.Dir(t)
	command := "lab soak --files 20k --jobs 6 --mounts 2 --rate 40Mbit --rtt 10ms --stores 2 --store-capacity 8MiB --period 2s --for 12s" +
		" --faults cut:store,kill:agent,slow:source --json --dir " + dir
	var report soak.Report
	require.NoError(t, json.Unmarshal([]byte(labtest.Output(t, exec.Command(labtest.Program(t), strings.Fields(command)...))), &report))
	var faults []string
	var read, memory int64
	for _, p := range report.Periods {
		faults, read, memory = append(faults, p.Fault), read+p.ReadBytes, memory+p.Daemons["source"].ResidentBytes
	}
	require.Equal(t, []string{"", "cut store-0", "", "kill worker-0", "", "slow source"}, faults)
	require.Positive(t, read)
	require.Positive(t, memory)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
