package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// This file makes a btrfs image whose subvolume "live" has a history: a snapshot
// under "made" for the seed, and one after each of the steps.

// imageStep changes the files of the directories that it picks.
type imageStep struct {
	name string
	pick func(d imageDir, files int) (share float64)
}

// Clustered changes hit every file of a few directories, and scattered ones any file.
var imageSteps = []imageStep{
	{"diff_1000", func(_ imageDir, files int) float64 { return 1000 / float64(files) }},
	{"clustered", func(d imageDir, files int) float64 {
		if d.first < min(3e6, files/10) {
			return 1
		}
		return 0
	}},
	{"scattered", func(_ imageDir, files int) float64 { return min(3e6/float64(files), 0.1) }},
	{"then_1000", func(_ imageDir, files int) float64 { return 1000 / float64(files) }},
}

// remountFiles is about how many files are made or changed between remounts. Those
// empty the kernel's inode cache, whose look-ups slow down as it fills.
const remountFiles = 200_000

// imageDir is a directory of empty files, which are numbered across the tree.
type imageDir struct{ number, first, files int }

// imageDirs returns directories of about 180 files on average, and up to 300,000.
func imageDirs(files int) (dirs []imageDir) {
	random := rand.New(rand.NewPCG(1, 1))
	for first := 0; first < files; {
		n := min(int(min(25/math.Pow(1-random.Float64(), 1/1.1), 300e3)), files-first)
		dirs = append(dirs, imageDir{len(dirs), first, n})
		first += n
	}
	return dirs
}

func (d imageDir) path() string { return fmt.Sprintf("project-%d/run-%d", d.number/500, d.number) }

func (d imageDir) draw(share float64) (picked []int) {
	for i := range d.files {
		if rand.Float64() < share {
			picked = append(picked, i)
		}
	}
	return picked
}

func imageName(file int) string {
	return strconv.FormatUint(uint64(file)*0x9e3779b97f4a7c15>>12, 36) + ".dat"
}

// attach returns a device for an image that bypasses the page cache of the file
// system that it is on. Every mount must use that one device: a mount can live on
// in another namespace, and through a second device the two would wreck the image.
func (r *run) attach(image string) string {
	device := strings.TrimSpace(string(r.output("losetup", "--find", "--show", "--nooverlap", "--direct-io=on", image)))
	r.laterRun("losetup", "--detach", device)
	return device
}

// makeImage returns the new image's device.
func (r *run) makeImage(image string, files int) (device string) {
	top, partial := r.newDir(), image+".partial"
	live, dirs := filepath.Join(top, "live"), imageDirs(files)
	r.later(func() { os.Remove(partial) })
	r.output("truncate", fmt.Sprint("--size=", 4<<30+files*2000), partial)
	r.output("mkfs.btrfs", "--force", "--metadata=single", partial)
	device = r.attach(partial)
	mount := []string{"mount", "-o", "noatime", device, top}
	r.output(mount...)
	r.laterRun("umount", "--lazy", top)
	r.output("btrfs", "subvolume", "create", live)
	check(os.Mkdir(filepath.Join(top, "made"), 0o755))

	// each visits a random share of each directory's files, then takes a snapshot.
	each := func(name string, share func(imageDir) float64, visit func(d imageDir, fd int, file string)) {
		visited := 0
		for part := range slices.Chunk(dirs, 500) {
			var group errgroup.Group
			group.SetLimit(8)
			for _, d := range part {
				picked := d.draw(share(d))
				visited += len(picked)
				if len(picked) == 0 {
					continue
				}
				group.Go(func() error {
					return attempt(func() {
						check(r.ctx.Err())
						path := filepath.Join(live, d.path())
						check(os.MkdirAll(path, 0o755))
						dir := must(os.Open(path))
						defer dir.Close()
						for _, i := range picked {
							visit(d, int(dir.Fd()), imageName(d.first+i))
						}
					})
				})
			}
			check(group.Wait())
			if visited < remountFiles {
				continue
			}
			visited = 0
			r.output("umount", top)
			r.output(mount...)
			fmt.Fprintf(os.Stderr, "%s: making %s, directory %d of %d\n", r.name, name, part[len(part)-1].number+1, len(dirs))
		}
		r.output("btrfs", "subvolume", "snapshot", "-r", live, filepath.Join(top, "made", name))
	}
	each("seed", func(imageDir) float64 { return 1 }, func(_ imageDir, fd int, file string) {
		check(unix.Mknodat(fd, file, unix.S_IFREG|0o644, 0))
	})
	for _, step := range imageSteps {
		share := func(d imageDir) float64 { return step.pick(d, files) }
		each(step.name, share, func(d imageDir, fd int, file string) {
			change(fd, file, step.name, share(d) == 1 || d.number%8 == 0)
		})
	}
	r.output("umount", top)
	check(os.Rename(partial, image))
	return device
}

// change resizes a file or sets its mode. If names may change, four changes in ten
// create, rename or delete instead. Scattered over every directory, those would
// make the image half as large again.
func change(dir int, name, suffix string, names bool) {
	kind := rand.IntN(6)
	if names {
		kind = rand.IntN(10)
	}
	var err error
	switch kind {
	case 5:
		err = unix.Fchmodat(dir, name, 0o600, 0)
	case 6, 7:
		err = unix.Mknodat(dir, name+"."+suffix, unix.S_IFREG|0o644, 0)
	case 8:
		err = unix.Renameat(dir, name, dir, name+"."+suffix)
	case 9:
		err = unix.Unlinkat(dir, name, 0)
	default:
		var fd int
		if fd, err = unix.Openat(dir, name, unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
			err = errors.Join(unix.Ftruncate(fd, 4096*(1+rand.Int64N(1000))), unix.Close(fd))
		}
	}
	if !errors.Is(err, unix.ENOENT) { // an earlier step took the name
		check(err)
	}
}
