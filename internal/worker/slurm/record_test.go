package slurm

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
)

// answer puts a program on the PATH that prints one line.
func answer(t *testing.T, program, line string) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, program), []byte("#!/bin/sh\necho '"+line+"'\n"), 0o755))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

func TestARunWhosePrologWasSkipped(t *testing.T) {
	cfg, s := &config.Config{Agent: &config.Agent{Dir: t.TempDir()}}, &step{job: "7", alloc: true}
	pinName := func() string {
		r, err := s.record(t.Context(), cfg)
		require.NoError(t, err)
		return r.pinName()
	}
	_, err := s.record(t.Context(), cfg)
	require.ErrorContains(t, err, "no record")

	answer(t, "scontrol", `   CronJob=Yes CrontabSpec="* * * * *"`)
	answer(t, "squeue", "7 5 kestrel 7 N/A N/A 3 RUNNING")
	require.NoError(t, record{}.save(cfg, "7"))
	assert.Equal(t, "slurm/5/kestrel/7.3", pinName())
	answer(t, "squeue", "7 5 kestrel 7 N/A N/A 4 COMPLETING")
	assert.Equal(t, "slurm/5/kestrel/7.3", pinName())
	require.NoError(t, retire(cfg, "7"))
	_, err = s.record(t.Context(), cfg)
	require.ErrorContains(t, err, "isn't running")
	answer(t, "squeue", "7 5 kestrel 7 N/A N/A 4 RUNNING")
	assert.Equal(t, "slurm/5/kestrel/7.4", pinName())

	require.NoError(t, record{Pin: new("trial")}.save(cfg, "7"))
	require.NoError(t, retire(cfg, "7"))
	assert.Equal(t, "trial", pinName())
}

func TestOnlyLongRetiredRecordsAreRemoved(t *testing.T) {
	cfg := &config.Config{Agent: &config.Agent{Dir: t.TempDir()}}
	age := func(job, ending string) {
		require.NoError(t, os.Chtimes(recordPath(cfg, job, ending), time.Time{}, time.Now().Add(-2*afterlife)))
	}
	for _, job := range []string{"1", "2", "3"} {
		require.NoError(t, record{}.save(cfg, job))
		age(job, live)
	}
	require.NoError(t, retire(cfg, "1"))
	require.NoError(t, retire(cfg, "2"))
	age("1", retired)
	require.NoError(t, retire(cfg, "never started"))
	left, _ := filepath.Glob(recordPath(cfg, "*", ""))
	assert.Equal(t, []string{recordPath(cfg, "2", retired), recordPath(cfg, "3", live)}, left)
}
