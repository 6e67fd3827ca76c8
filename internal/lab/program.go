package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"farsnap/internal/base/monitor"
)

// Program is the path of a farsnap binary. Its methods use only documented commands
// and JSON keys, so it may be of a release with another protocol.
type Program string

// FindProgram returns the binary that a user named, or the running one for "".
func FindProgram(name string) (Program, error) {
	if name == "" {
		path, err := os.Executable()
		return Program(path), err
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("%w; name a farsnap binary", err)
	}
	path, err = filepath.Abs(path)
	return Program(path), err
}

// Run runs a verb with a config. It decodes the verb's report into result, unless nil.
func (p Program) Run(ctx context.Context, config string, result any, args ...string) error {
	return p.RunAs(ctx, nil, config, result, args...)
}

// RunAs is Run as a user, unless that is nil.
func (p Program) RunAs(ctx context.Context, user *syscall.Credential, config string, result any, args ...string) error {
	args = append(args, "--config", config)
	if result != nil {
		args = append(args, "--json")
	}
	cmd := exec.CommandContext(ctx, string(p), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: user}
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("%s: %w: %s", args[0], err, bytes.TrimSpace(exit.Stderr))
	} else if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(out, result)
}

// Wait returns once that snapshot or a later one is applied.
func (p Program) Wait(ctx context.Context, config string, snapshot uint64) error {
	return p.Run(ctx, config, nil, "wait", "--snapshot", strconv.FormatUint(snapshot, 10))
}

// Status is the part of `farsnap status` that a lab uses.
type Status struct {
	Head   struct{ Number uint64 }
	Source struct {
		Newest struct {
			Number  uint64
			Entries int64
		}
		ChangesRead int64 `json:"changes_read"`
	}
	Link struct {
		Classes map[string]struct {
			WireBytes     int64 `json:"wire_bytes"`
			ReferredBytes int64 `json:"referred_bytes"`
		}
	}
	Nodes []struct {
		Name, Role, State string
		Newest            uint64
	}
	Problems []struct{ What string }
}

// Leader returns the name of the leading catalog node, or "".
func (s *Status) Leader() string {
	for _, node := range s.Nodes {
		if node.State == "leader" {
			return node.Name
		}
	}
	return ""
}

// Serves reports whether a catalog node leads, so many have the head, and so many
// stores answer.
func (s *Status) Serves(catalogs, stores int) bool {
	for _, node := range s.Nodes {
		switch {
		case node.State == "unreachable":
		case node.Role == "store":
			stores--
		case node.Newest >= s.Head.Number:
			catalogs--
		}
	}
	return s.Head.Number > 0 && s.Leader() != "" && catalogs <= 0 && stores <= 0
}

// Status returns what `farsnap status` shows with a config.
func (p Program) Status(ctx context.Context, config string) (s Status, err error) {
	err = p.Run(ctx, config, &s, "status")
	return s, err
}

// AwaitStatus returns the first status that is good. It fails if ctx ends or a process
// of the lab has stopped.
func (c *Cluster) AwaitStatus(ctx context.Context, config string, good func(*Status) bool) (Status, error) {
	names, _ := c.Names(All)
	for last := ""; ; {
		status, err := c.Program().Status(ctx, config)
		if err == nil && good(&status) {
			return status, nil
		} else if len(status.Problems) > 0 {
			last = "; status says: " + status.Problems[0].What
		}
		for _, name := range names {
			if err := c.exited(name); err != nil && c.spawned(name) {
				return status, err
			}
		}
		if !monitor.Sleep(ctx, 5*pollInterval) {
			return status, fmt.Errorf("%w%s", context.Cause(ctx), last)
		}
	}
}
