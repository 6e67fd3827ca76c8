package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// newSubvolume returns an empty one, at the top of a new file system.
func (r *run) newSubvolume() string {
	top := r.newDir()
	r.output("truncate", "--size=4G", r.path("image"))
	r.output("mkfs.btrfs", "-m", "single", r.path("image"))
	r.output("mount", "-o", "loop", r.path("image"), top)
	r.laterRun("umount", "--lazy", top)
	live := filepath.Join(top, "live")
	r.output("btrfs", "subvolume", "create", live)
	return live
}

// btrfsTree ships a real subvolume of 200,000 empty files, and then 1,000 renames.
func btrfsTree(r *run, name string) {
	const dirs, each = 1000, 200
	live := r.newSubvolume()
	top := filepath.Dir(live)
	var path string
	var renamed []string
	for d := range dirs {
		dir := fmt.Sprintf("%s/run-%d", live, d)
		check(os.Mkdir(dir, 0o755))
		for range each {
			path = fmt.Sprintf("%s/sample-%x.dat", dir, rand.Uint64())
			check(os.WriteFile(path, nil, 0o644))
		}
		renamed = append(renamed, path)
	}
	r.output("btrfs", "filesystem", "sync", top)

	// ship brings the copy up to date, and returns the bytes that it took, if known.
	var ship func() float64
	var copied func() string
	switch name {
	case "farsnap":
		var s *site
		copied = func() string { return s.mount() }
		ship = func() (bytes float64) {
			if s == nil {
				s = r.up("btrfs:" + live)
				return s.received()
			}
			_, bytes = s.cost(func() { s.atSource("snapshot", "--wait") })
			return bytes
		}
	case "send":
		ship, copied = r.btrfsSend(top, live)
	default:
		s := r.serve(name, live)
		ship, copied = func() float64 { s.warm(); return 0 }, s.mount
	}
	step := func(figure string, entries float64) {
		var bytes float64
		r.report(figure+"_seconds", seconds(func() { bytes = ship() }))
		if bytes > 0 {
			r.report(figure+"_bytes_per_entry", bytes/entries)
		}
		expect(maps.Equal(sizes(copied()), sizes(live)), "the copy differs after the %s", figure)
	}
	step("seed", dirs*(each+1))
	for _, path := range renamed {
		check(os.Rename(path, path+".old"))
	}
	step("diff", dirs)
}

// btrfsSend pipes snapshots of live, each after the first as a diff, through a link.
func (r *run) btrfsSend(top, live string) (ship func() float64, copied func() string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	r.later(func() { listener.Close() })
	link, target := r.link(listener.Addr().String()), must(os.MkdirTemp(top, ""))
	var previous string
	ship = func() float64 {
		snapshot, args := fmt.Sprintf("%s/%x", top, rand.Uint64()), []string{"btrfs", "send"}
		r.output("btrfs", "subvolume", "snapshot", "-r", live, snapshot)
		if previous != "" {
			args = append(args, "-p", previous)
		}
		previous = snapshot
		before := link.Stats().BytesToDestination
		send, receive := command(r.ctx, append(args, snapshot)), command(r.ctx, []string{"btrfs", "receive", target})
		near := must(net.Dial("tcp", link.Addr()))
		far := must(listener.Accept())
		send.Stdout, receive.Stdin = far, near
		var group errgroup.Group
		group.Go(func() error { defer far.Close(); return send.Run() })
		group.Go(func() error { defer near.Close(); return receive.Run() })
		check(group.Wait())
		return float64(link.Stats().BytesToDestination - before)
	}
	return ship, func() string { return filepath.Join(target, filepath.Base(previous)) }
}
