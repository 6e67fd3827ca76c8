package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"farsnap/internal/base/monitor"
)

// maxAttached bounds each file that a machine adds to the report.
const maxAttached = 128 << 10

// attach is a log or a profile.
type attach struct {
	Name string
	Text string
}

func (m *machine) profilePath() string { return filepath.Join(m.Dir, "logs", "perf.data") }

// profile records the whole machine from start until ctx ends. perf needs nothing of
// the program, and sees the kernel too, where most of a mount's time goes.
func (m *machine) profile(ctx context.Context, start time.Time) error {
	monitor.Sleep(ctx, time.Until(start)-lead/2)
	cmd := exec.CommandContext(ctx, "perf", "record", "-q", "-a", "-g", "-e", "cpu-clock", "-F", "99", "-B", "-N", "-o", m.profilePath())
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	if out, err := cmd.CombinedOutput(); ctx.Err() == nil {
		return fmt.Errorf("perf record: %w %s", err, out)
	}
	return nil
}

// attachments returns the end of the logs of each role's first machine and of any that
// had trouble, and the top of the profile.
func (m *machine) attachments(ctx context.Context) (files []attach) {
	if m.rank != 0 && !m.troubled {
		return nil
	}
	names := m.names()
	for _, name := range names {
		if log, _ := os.ReadFile(m.cluster.Log(name)); len(log) > 0 {
			files = append(files, attach{name + ".log", string(log[max(len(log)-maxAttached/len(names), 0):])})
		}
	}
	if !m.Profile || m.rank != 0 {
		return files
	}
	for name, args := range map[string][]string{
		"self":  {"--no-children", "--sort", "comm,sym"},
		"total": {"--children", "--sort", "comm,sym"},
	} {
		args = append([]string{"report", "-i", m.profilePath(), "--stdio", "-q", "-g", "none", "--percent-limit", "0.05"}, args...)
		out, _ := exec.CommandContext(ctx, "perf", args...).CombinedOutput() // It says why it failed.
		files = append(files, attach{m.role + "-cpu-" + name + ".txt", string(out[:min(len(out), maxAttached)])})
	}
	return files
}

func (c *coordinator) saveAttachments(arrivals map[int]arrival) error {
	dir := filepath.Join(c.Out, c.Name)
	err := os.MkdirAll(dir, 0o755)
	for _, a := range arrivals {
		for _, file := range a.Files {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(file.Name)), []byte(file.Text), 0o644))
		}
	}
	return err
}
