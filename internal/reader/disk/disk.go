// Package disk keeps blocks on a worker's own disks, for all of its views and across restarts.
//
// It is only a cache, so nothing is synced and nothing on a disk is trusted: each page is checked
// whenever it is read, against a sum that binds it to the deployment, the block and its place in
// that. A disk that is damaged, full, missing or hung gives misses, and is used again once it works.
//
// Blocks are appended to large files, called segments, which package evict gives up whole. A block
// is first written as it came, so that a starting job pays for no unpacking. Once it is read
// from the disk it is written again, unpacked. journal/worker-disks.md has the reasons.
package disk

import (
	"context"
	"os/exec"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/trouble"
	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

// settleWait bounds the time that Open waits for what the disks hold, and Close for the last writes.
const settleWait = 2 * time.Second

// Options are a cache's settings.
type Options struct {
	// Dirs has a directory on each disk. The cache takes a folder of its own in each.
	Dirs []string
	// Capacity is shared equally among them. Zero means four fifths of each file system.
	Capacity int64
	// Deployment tells this farsnap from any other that has used the disks.
	Deployment [32]byte
	// Mended, unless nil, returns pb.Site.Mended. What was cached under another value isn't found, and is soon erased.
	Mended func() uint64
	// Porter returns a command that calls Porter. Its arguments only show in lists of processes.
	Porter func(args ...string) *exec.Cmd

	writeFault func() error // if set, comes before each write
}

// Cache is safe for concurrent use. A nil one holds nothing.
type Cache struct {
	jobs     running
	options  Options
	drives   []*drive
	index    *index
	recent   *recent
	streams  streams
	failures trouble.Log

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open returns nil if there are no directories. It can't fail, since no disk is needed: see Problems.
func Open(options Options) *Cache {
	if len(options.Dirs) == 0 {
		return nil
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Cache{options: options, index: newIndex(), recent: newRecent(), stop: stop}
	var loading sync.WaitGroup
	for _, dir := range options.Dirs {
		c.drives = append(c.drives, newDrive(c, dir))
	}
	for _, d := range c.drives {
		loading.Add(1)
		c.running.Go(func() { d.run(ctx, loading.Done) })
		go func() {
			for monitor.Sleep(ctx, watchInterval) {
				d.watch.look()
			}
		}()
	}
	settle(&loading)
	return c
}

// Close writes what is queued, unless a disk hangs. Later reads miss.
func (c *Cache) Close() {
	if c != nil {
		c.stop()
		settle(&c.running)
	}
}

func settle(group *sync.WaitGroup) {
	ctx, done := context.WithTimeout(context.Background(), settleWait)
	go func() {
		defer done()
		group.Wait()
	}()
	<-ctx.Done()
}

// Has reports whether Copy is likely to succeed. It doesn't touch a disk. It is false after a Copy
// of the block has failed.
func (c *Cache) Has(id block.ID) bool {
	if c == nil {
		return false
	}
	_, found := c.find(c.nameOf(id))
	return found
}

// End says that a job has ended, so that its blocks may make way for others.
func (c *Cache) End(job evict.Job) {
	if c == nil {
		return
	}
	for _, d := range c.drives {
		if f := d.folder.Load(); f != nil {
			f.policy.End(job)
		}
	}
}

// name is a hash of the deployment and a block's id.
//
// The id has the number of the snapshot in which the bytes first appeared, and a tag from its UUID. So
// a source that is restored or replaced, and uses a number again, still names other blocks.
type name struct {
	key  uint64 // finds the block
	seed uint64 // is in the sums of its pages
}

func (c *Cache) nameOf(id block.ID) name {
	text := make([]byte, 0, len(c.options.Deployment)+block.IDSize)
	hash := xxh3.Hash128Seed(id.Append(append(text, c.options.Deployment[:]...)), c.mended())
	return name{hash.Hi, hash.Lo}
}

func (c *Cache) mended() uint64 {
	if c.options.Mended == nil {
		return 0
	}
	return c.options.Mended()
}

// find leaves out a disk that has stalled.
func (c *Cache) find(n name) (record, bool) {
	r, found := c.index.get(n.key)
	return r, found && !r.segment.folder.drive.watch.resting.Load()
}
