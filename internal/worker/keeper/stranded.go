package keeper

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

// CheckStranded fails if a keeper of that config has mounts, and another socket. They would wait for ever.
func CheckStranded(socket, config string) error {
	table, err := mounts.Read()
	processes, _ := filepath.Glob("/proc/[0-9]*") // The pattern is sound.
	for _, at := range processes {
		args := keepersArgs(at)
		if len(args) < 2 || args[1] != config || args[0] == socket {
			continue
		}
		theirs, _ := filepath.EvalSymlinks(filepath.Dir(args[0])) // One that is gone has no mounts.
		if ours, _ := filepath.EvalSymlinks(filepath.Dir(socket)); theirs == ours {
			continue
		}
		for id, mount := range table {
			if table.View(id) != "" && filepath.Dir(mount.Mountpoint) == filepath.Join(theirs, ViewsDir) {
				return fmt.Errorf("agent.dir was %q, whose views still wait for an agent; put that back until they have ended, or end them with `kill %s`",
					filepath.Dir(args[0]), filepath.Base(at))
			}
		}
	}
	return err
}

// askToListen reports whether a keeper of that socket runs.
func askToListen(socket string) (runs bool) {
	processes, _ := filepath.Glob("/proc/[0-9]*") // The pattern is sound.
	for _, at := range processes {
		if args := keepersArgs(at); len(args) > 0 && args[0] == socket {
			pid, _ := strconv.Atoi(filepath.Base(at))
			return unix.Kill(pid, listenSignal) == nil
		}
	}
	return false
}

// keepersArgs returns nil unless a directory of /proc is that of a keeper of this user's.
// The name comes first, since reading another process's arguments can hang.
func keepersArgs(at string) []string {
	var stat unix.Stat_t
	if name, _ := os.ReadFile(at + "/comm"); string(name) != string(process)+"\n" || unix.Stat(at, &stat) != nil || int(stat.Uid) != os.Geteuid() {
		return nil
	}
	line, _ := os.ReadFile(at + "/cmdline") // It may have ended.
	return strings.Split(string(line), "\x00")[1:]
}
