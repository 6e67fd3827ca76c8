package fusefs

import (
	"errors"
	"io/fs"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
)

const (
	walksFormat = 1
	// WalksSuffix ends the name of the file of KeepWalks, which lies beside the mount.
	WalksSuffix = ".walks"
)

// savedWalk is a walk in the file of KeepWalks.
type savedWalk struct {
	Process string   `json:"process"`
	Place   string   `json:"place"`
	Dir     tree.Ino `json:"dir,omitzero"` // in which it waits for a name, or topNode
}

// KeepWalks names a file through which the agents of this mount tell each other whose lookups
// they have sent back. Without one, no lookup that an earlier agent had is sent back. Call it before Serve.
func (f *FS) KeepWalks(path string) {
	u := &f.unlocker
	var saved map[thread]savedWalk
	err := durable.LoadSince(path, 1, walksFormat, &saved)
	u.file, u.informed, u.sentBack = path, err == nil || errors.Is(err, fs.ErrNotExist), map[thread]walk{}
	for t, w := range saved {
		// Any name in the directory needs its listing.
		u.sentBack[t] = walk{who: reader{w.Process, w.Place}, awaited: tree.Link{Parent: f.ino(uint64(w.Dir))}, since: time.Now()}
	}
}

// save comes before those lookups are sent back, since a second ESTALE would reach the program.
func (u *unlocker) save(f *FS, lookups []waiter) error {
	if u.file == "" {
		return nil
	}
	saved := map[thread]savedWalk{}
	u.mu.Lock()
	for t, w := range u.sentBack {
		saved[t] = savedWalk{w.who.process, w.who.place, w.awaited.Parent}
	}
	u.mu.Unlock()
	for _, c := range lookups {
		who := readerOn(thread(c.in.Pid))
		saved[thread(c.in.Pid)] = savedWalk{who.process, who.place, f.ino(c.in.NodeId)}
	}
	return durable.Save(u.file, walksFormat, saved)
}
