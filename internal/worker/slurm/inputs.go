package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/worker/mounts"
)

// This file serves --farsnap-warm where a job is submitted, and where it starts. The sweep's part is in fetch.go.

const (
	warmVariable  = "SLURM_FARSNAP_WARM"
	globSigns     = `*?[{\`
	maxInputBytes = 8 << 10

	// These go in a job's AdminComment.
	warmedMark = "farsnap:warmed"
	coldMark   = "farsnap:cold"
)

// inputsOf reads the plug-in's list. A path at which jobs see the tree becomes one from its top.
func inputsOf(lines string, trees ...string) (_ string, err error) {
	if lines == "" {
		return "", nil
	}
	paths, at := strings.Split(lines, "\n"), trees[0]
	for i, given := range paths {
		if slices.ContainsFunc(trees[1:], func(other string) bool { return abspath.Within(given, other) }) {
			return "", fmt.Errorf("--farsnap-warm is only for the tree at %s; fetch %.300q with `farsnap warm` and its own tree's --config", at, given)
		}
		if paths[i], err = fromHere(given, at); err != nil {
			return "", err
		}
		if within := subtreesOf(paths[i], at).Paths()[0]; within != paths[i] {
			paths[i] = cmp.Or(strings.TrimLeft(within, "/"), "/")
		}
		if !filepath.IsLocal("./" + paths[i]) {
			return "", fmt.Errorf("--farsnap-warm: %.300q leads out of the tree; give a path from its top", given)
		}
	}
	if lines = strings.Join(paths, "\n"); len(lines) > maxInputBytes {
		return "", fmt.Errorf("--farsnap-warm: the paths may have %d bytes in all; give directories or globs", maxInputBytes)
	}
	return lines, nil
}

// fromHere makes a path absolute if the job is submitted from within a view, and the path begins with a name that is there.
func fromHere(path, at string) (string, error) {
	first, _, _ := strings.Cut(path, "/")
	if first == "" || !isInView(".") || !strings.ContainsAny(first, globSigns) && !exists(first) {
		return path, nil
	}
	here, err := unix.Getwd()
	if err != nil || !strings.HasPrefix(here+"/", filepath.Clean(at)+"/") || strings.ContainsAny(here, globSigns+"\n") {
		return "", fmt.Errorf("--farsnap-warm: %.300q could start from this directory or from the tree's top; give the whole path, beginning with %s", path, at)
	}
	return here + "/" + path, nil
}

func isInView(path string) bool {
	dir, err := mounts.OpenDir(path)
	if err != nil {
		return false
	}
	defer dir.Close()
	spot, _ := mounts.Inspect(dir) // No view has an unknown mount.
	table, _ := mounts.Read()
	return table.ViewOrUnder(spot.Mount) != ""
}

// groupsOf asks `id`, since this program reads only /etc/group.
func groupsOf(ctx context.Context, uid uint32) (gids []uint32, err error) {
	output, err := command(ctx, "id", "-G", fmt.Sprint(uid))
	for text := range strings.FieldsSeq(output) {
		gid, bad := strconv.ParseUint(text, 10, 32)
		gids, err = append(gids, uint32(gid)), errors.Join(err, bad)
	}
	return gids, err
}

// warnIfCold tells a script that named its inputs if they weren't all warmed. It needn't wait for the controller.
func (s *step) warnIfCold(ctx context.Context) {
	if !s.batch || s.env[warmVariable] == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if marks, _ := readMarks(ctx, s.job); strings.Contains(marks, coldMark) {
		fmt.Fprintln(os.Stderr, "farsnap:", cmp.Or(readTold(ctx, s.job), errCold.Error()))
	}
}
