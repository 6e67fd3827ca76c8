package fusefs

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

const (
	// quietTime is how long a reader may take to ask for a page, once its read-ahead has failed.
	quietTime = 100 * time.Millisecond
	// drainTime bounds the wait for readers to go quiet, since a program can try again for ever.
	drainTime = 1500 * time.Millisecond
	// partingTime is how long the last processes of a job that has ended may take to exit.
	partingTime = 500 * time.Millisecond
	// dropsAtOnce is how many files' pages are dropped together. Each may wait for a reader that tries again.
	dropsAtOnce = 256
)

// Drain comes before the end of the mount. Once the connection has ended, the kernel
// cuts a read short at the first page that it lacks, and no agent hears of it. So Drain fails all requests while their
// readers can still be signalled, and has the kernel drop all pages, however long that takes. Later reads then fail whole.
// It also drops the attributes of the directories where a path can begin, so that no other file can be opened.
// It looks for those in every process if the mount was public, and otherwise in the namespaces that show it.
func (f *FS) Drain(survey *Survey, public bool) error {
	waited, asked := f.waiting.any(), f.Activity()
	f.end()
	f.endLoader()
	users := f.users(survey, public)
	f.closeDirectories(users)
	nodes, err := f.cached.nodes()
	nodes = append(nodes, f.openFiles(users)...) // An earlier agent may have left no list.
	if len(nodes) == 0 && !waited {
		return err
	}
	err = errors.Join(err, f.evict(nodes))
	if len(users) == 0 && !waited && f.Activity() == asked { // as at the end of most jobs
		return err
	}
	for began, seen := time.Now(), int64(-1); (seen != f.Requests() || f.waiting.any()) && time.Since(began) < drainTime; {
		seen = f.Requests()
		time.Sleep(quietTime)
	}
	return err
}

// DrainIfUsed is Drain for a job's mount, of which detach removes the last that the agent has. If no process has
// one either, Linux then ends the connection, which spares a search whose cost grows with all other jobs.
func (f *FS) DrainIfUsed(detach func() error) error {
	f.end()
	f.endLoader()
	err := detach()
	select {
	case <-f.served:
		return err
	case <-time.After(partingTime):
		return errors.Join(err, f.Drain(NewSurvey(), false))
	}
}

// users returns the namespaces whose processes may be using the mount.
func (f *FS) users(survey *Survey, public bool) []*namespace {
	if public {
		return survey.namespaces()
	}
	dev := fmt.Sprintf("%d:%d", unix.Major(f.dev), unix.Minor(f.dev))
	return slices.DeleteFunc(slices.Clone(survey.namespaces()), func(n *namespace) bool {
		showsLayer := f.under != nil && f.overlays(int(n.processes[0])) != nil
		return !showsLayer && !slices.Contains(n.tops, dev)
	})
}

func (f *FS) closeDirectories(users []*namespace) {
	f.invalidate(fuse.NotifyInvalInodeOut{Ino: topNode, Off: -1})
	for _, n := range users {
		for _, ino := range n.open().starts { // One of another file system does no harm.
			f.invalidate(fuse.NotifyInvalInodeOut{Ino: f.node(ino), Off: -1})
		}
	}
}

// openFiles returns the nodes of this mount's regular files that are open.
func (f *FS) openFiles(users []*namespace) (nodes []uint64) {
	const overlayBits = 3 << 62 // with which an overlay marks its layers' inode numbers
	for _, n := range users {
		overlays := f.overlays(int(n.processes[0]))
		for file := range n.open().regular {
			if file.dev == f.dev {
				nodes = append(nodes, file.ino)
			} else if slices.Contains(overlays, file.mount) {
				nodes = append(nodes, file.ino, file.ino&^overlayBits)
			}
		}
	}
	return nodes
}

// FindOverlays has fn asked for the ids of a thread's mounts that lie over this one. Call it before Serve.
func (f *FS) FindOverlays(fn func(thread int) []uint64) { f.overlays = fn }

func (f *FS) evict(nodes []uint64) error {
	slices.Sort(nodes)
	list, _ := binary.Append(nil, binary.NativeEndian, slices.Compact(nodes)) // Numbers always encode.
	cmd := evictor.Command()
	cmd.Stdin, cmd.ExtraFiles = bytes.NewReader(list), []*os.File{f.device.Load()}
	device, err := f.device.Load().SyscallConn()
	// Control keeps the device open, though the mount may end meanwhile.
	if err == nil && device.Control(func(uintptr) { err = cmd.Start() }) != nil {
		return nil
	}
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("drop the pages of its files: %w", err)
	}
	return nil
}

// DrainProgress returns a number that changes while any of those processes drops pages for Drain.
func DrainProgress(processes []int) (ticks int64) {
	for _, id := range processes {
		if name, _ := thread(id).read("comm"); name == string(evictor)+"\n" {
			ticks += 1 + thread(id).ticks()
		}
	}
	return ticks
}

// evictor has the kernel drop the pages of the nodes on its input, through the device on descriptor 3. That
// waits for the pages that requests have locked, so an agent that was killed while doing it would never exit.
var evictor = helper.Define("farsnap-evict", func([]string) error {
	var dropping errgroup.Group
	dropping.SetLimit(dropsAtOnce)
	for list, node := bufio.NewReader(os.Stdin), uint64(0); binary.Read(list, binary.NativeEndian, &node) == nil; {
		pages := noticeOf(fuse.NotifyInvalInodeOut{Ino: node})
		dropping.Go(func() error {
			send(3, pages) // An os.File would write one at a time.
			return nil
		})
	}
	return dropping.Wait()
})
