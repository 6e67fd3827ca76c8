package fusefs

import (
	"context"
	"errors"
	"os"

	"farsnap/internal/model/tree"
)

// noView has what a mount still asks of its view once it has ended.
type noView struct{ View }

func (noView) Root() tree.Entry { return mountRoot }

func (noView) Stat(context.Context, tree.Ino) (tree.Entry, error) { return tree.Entry{}, errUnmounted }

// DrainOrphan is Drain for a mount that nobody serves, given its device's number and its files of KeepCached and KeepLedger.
// It fails requests until the mount ends, and then calls ended.
func DrainOrphan(survey *Survey, device *os.File, dev uint64, cached, ledger string, ended func()) error {
	f := New(noView{}, tree.Snapshot{}, NewEntries(0))
	f.dev = dev
	f.KeepCached(cached)
	err := f.KeepLedger(ledger)
	f.device.Store(device)
	f.end()
	go func() {
		f.Serve(device)
		ended()
	}()
	return errors.Join(err, f.Drain(survey, true))
}
