package zfs

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// maxValue is the longest that ZFS allows a property.
const maxValue = 8191

var errUnseen = errors.New("the source can't look into an unmounted dataset above the tree")

// Ways implements driver.Driver.
func (d *Driver) Ways(ctx context.Context, _ uuid.UUID) (tree.Ways, error) {
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	_, ways, err := s.ways(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unseen = unseenProblems(err)
	return ways, err
}

func unseenProblems(err error) []driver.Problem {
	if !errors.Is(err, errUnseen) {
		return nil
	}
	const effect = "new snapshots admit only root, or those whom the last record did, since "
	return []driver.Problem{{What: effect + err.Error(), Public: effect + errUnseen.Error(), Remedy: "load its key, mount it, or set its canmount=off; then take a snapshot"}}
}

// ways returns where the top is mounted, or else would be, and the ways there.
func (s survey) ways(ctx context.Context) (top string, ways tree.Ways, err error) {
	a := &arranger{survey: s}
	if a.findBase(visible(s.table)); a.base == "" {
		return "", nil, driver.ErrNoPath
	}
	var all []row
	if !slices.ContainsFunc(s.table, func(m *mountinfo.Info) bool { return datasetIn(m) == s.rows[0]["name"] }) {
		if all, err = list(ctx, "name,canmount,mountpoint", "-t", "filesystem"); err != nil {
			return "", nil, err
		}
	}
	ways, err = s.waysTo(a.base, all)
	return a.base, ways, err
}

// waysTo goes as if those of the datasets that belong above top were mounted. A bare mount point says
// nothing of who may enter its dataset.
func (s survey) waysTo(top string, datasets []row) (tree.Ways, error) {
	var hidden tree.Way
	inSight := visible(s.table)
	// The machine's own directories lead to shown, and the datasets at dir lead to below.
	shown, below, covered := top, top, false
	for dir := range above(top) {
		if slices.ContainsFunc(inSight, func(m *mountinfo.Info) bool { return m.Mountpoint == dir }) {
			below, covered = dir, true
			continue
		}
		from := below
		for _, r := range datasets {
			if r["mountpoint"] != dir || r["canmount"] == "off" {
				continue
			}
			way, err := wayThrough(r["name"], dir, from)
			if err != nil {
				return tree.RootOnly, fmt.Errorf("%w: %w, %s: %s", driver.ErrNoPath, errUnseen, r["name"], err.Error())
			}
			if hidden, below = append(hidden, way...), dir; !covered {
				shown = dir
			}
		}
	}
	ways, err := driver.WaysTo(shown)
	if err != nil {
		return nil, err
	}
	if len(ways) == 0 && len(hidden) > 0 {
		ways = tree.Ways{nil}
	}
	for i := range ways {
		ways[i] = slices.Concat(hidden, ways[i])
	}
	if _, err := os.Lstat(path.Dir(shown)); errors.Is(err, fs.ErrNotExist) {
		return ways, driver.ErrNoPath
	}
	return ways, nil
}

// wayThrough returns the way from the top of a dataset that would be at dir, to a path below that.
func wayThrough(dataset, dir, to string) (way tree.Way, err error) {
	// A writable mount could change the dataset, and so stop the next `zfs receive`.
	fd, err := mountNowhere(dataset, true)
	if errors.Is(err, unix.EBUSY) { // It is mounted so somewhere.
		fd, err = mountNowhere(dataset, false)
	}
	if errors.Is(err, unix.EACCES) {
		return nil, errLocked
	} else if err != nil {
		return nil, err
	}
	defer func() { unix.Close(fd) }()
	for name := range strings.SplitSeq(to[len(dir)+1:], "/") {
		guard, err := driver.GuardOf(fd, dir)
		if way, dir = append(way, guard...), dir+"/"+name; err != nil || dir == to {
			return way, err
		}
		next, err := openAt(fd, name, unix.O_PATH|unix.O_DIRECTORY)
		if errors.Is(err, unix.ENOENT) { // `zfs mount` would make it.
			break
		} else if err != nil {
			return nil, err
		}
		unix.Close(fd)
		fd = next
	}
	return way, nil
}

// onTop runs a request about the snapshot that a hold has of the top dataset.
func (d *Driver) onTop(ctx context.Context, id uuid.UUID, request func(name string) error) error {
	h, err := d.find(id)
	if err != nil {
		return err
	}
	top := h.member(0)
	if top == nil {
		return errDestroyed
	}
	return d.pool.withNames(ctx, func(names []string) error { return request(names[0]) }, top.snapshot)
}

// KeepWays implements driver.WayKeeper with a property, which needs no place and goes with the snapshot.
func (d *Driver) KeepWays(ctx context.Context, id uuid.UUID, ways tree.Ways) error {
	if base64.StdEncoding.EncodedLen(len(ways.Encode())) > maxValue {
		ways = tree.RootOnly
	}
	return d.onTop(ctx, id, func(name string) error {
		_, err := run(ctx, "zfs", "set", waysProperty+id.String()+"="+base64.StdEncoding.EncodeToString([]byte(ways.Encode())), name)
		return err
	})
}

// KeptWays implements driver.WayKeeper.
func (d *Driver) KeptWays(ctx context.Context, id uuid.UUID) (ways tree.Ways, err error) {
	err = d.onTop(ctx, id, func(name string) error {
		values, err := getLocal(ctx, waysProperty+id.String(), name)
		ways = decodeWays(values[name])
		return err
	})
	return ways, err
}

// dropWays takes the property off a snapshot of the site's. It follows the release, since a hold
// that a crash left without its ways would be open to all.
func (d *Driver) dropWays(h *hold) {
	top, property, ctx := h.member(0), waysProperty+h.id.String(), context.Background()
	if top == nil || h.origin == made {
		return
	}
	err := d.pool.withNames(ctx, func(names []string) error {
		values, err := getLocal(ctx, property, names[0])
		if err == nil && len(values) > 0 {
			_, err = run(ctx, "zfs", "inherit", property, names[0])
		}
		return err
	}, top.snapshot)
	if err != nil && !errors.Is(err, errDestroyed) {
		slog.Warn("can't remove a property from a released snapshot; `zfs inherit` does that", "snapshot", top.name, "property", property, "error", err)
	}
}

func decodeWays(value string) tree.Ways {
	encoded, err := base64.StdEncoding.DecodeString(value)
	if err != nil {
		return tree.RootOnly
	}
	return tree.DecodeWays(encoded)
}
