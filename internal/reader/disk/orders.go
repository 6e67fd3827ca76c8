package disk

import (
	"cmp"
	"encoding/gob"
	"os"
	"time"
)

// order is something that a drive has its porter do. All but openOrder need an open folder.
type order interface {
	carryOut(*porter, *answer) error
}

// answer has the fields that its order fills.
type answer struct {
	Failure     string
	Secret      uint64
	Segments    []listed
	Total, Free int64 // bytes of the file system
	Replaced    bool
	Rows        []byte
	Took        time.Duration // the disk itself, without the waits for a core on the way there and back
}

// listed is a segment that a folder had when it was opened.
type listed struct {
	Serial uint64
	Size   int64
}

func registerOrders() {
	for _, o := range []order{openOrder{}, loadOrder{}, lookOrder{}, appendOrder{}, deleteOrder{}, probeOrder{}} {
		gob.Register(o)
	}
}

// openOrder locks the folder in a directory, and lists it.
type openOrder struct {
	Dir        string
	Deployment []byte
	Mended     uint64
}

func (o openOrder) carryOut(p *porter, a *answer) error {
	f, err := openFiles(o.Dir)
	if err != nil {
		return err
	}
	if a.Secret, err = f.readLabel(o.Deployment, o.Mended); err == nil {
		a.Segments, err = f.list()
	}
	if err = cmp.Or(err, f.space(a)); err != nil {
		f.close()
		return err
	}
	p.files.Store(f)
	return nil
}

// loadOrder opens a listed segment, and gets its rows.
type loadOrder listed

func (o loadOrder) carryOut(p *porter, a *answer) (err error) {
	f := p.files.Load()
	if a.Rows, err = f.readRows(o.Serial, min(o.Size, maxSegmentSize)); err != nil {
		return err
	}
	return f.open(o.Serial, os.O_RDONLY)
}

// lookOrder gets the free space, or closes a folder that has been replaced.
type lookOrder struct{ Mended uint64 }

func (o lookOrder) carryOut(p *porter, a *answer) error {
	f := p.files.Load()
	if a.Replaced = f.replaced() || outdates(o.Mended, f.mended); !a.Replaced {
		return f.space(a)
	} else if f.outOfReach() {
		_, _ = empty(f.root) // Its disk may be gone.
	}
	p.files.Swap(nil).close()
	return nil
}

// appendOrder writes a batch, and then the rows that list it. At zero it begins the segment.
type appendOrder struct {
	Serial        uint64
	At            int64
	Batch, Length int
	Rows          []byte
}

func (o appendOrder) carryOut(p *porter, a *answer) error {
	f := p.files.Load()
	if o.At == 0 {
		if err := f.create(o.Serial); err != nil {
			return err
		}
	}
	if _, err := f.segment(o.Serial).WriteAt(p.memory.batch(o.Batch)[:o.Length], o.At); err != nil {
		return err
	}
	return cmp.Or(f.appendRows(o.Serial, o.Rows), f.space(a))
}

type deleteOrder struct{ Serial uint64 }

func (o deleteOrder) carryOut(p *porter, _ *answer) error { return p.files.Load().delete(o.Serial) }

// probeOrder finds out whether the disk takes writes. No segment has the serial number 0.
type probeOrder struct{}

func (probeOrder) carryOut(p *porter, _ *answer) error {
	f := p.files.Load()
	if err := f.create(0); err != nil {
		return err
	}
	_, err := f.segment(0).WriteAt(p.memory[:pageSize], 0) // Any aligned page will do.
	return cmp.Or(err, f.delete(0))
}
