// Package check tests farsnap's promises under faults. Clients record what they
// asked and got, and a judge then holds the records against the source's own
// snapshots. Run does both on a lab that it breaks; Record and Judge also work
// by themselves, on any deployment with a synthetic source.
package check

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/klauspost/compress/zstd"
)

// recordMagic begins a record. A zstd stream of gob-encoded entries follows.
const recordMagic = "farsnap check record 1\n"

// entry is one item of a record. One field is set.
type entry struct {
	View  *viewEntry
	Calls *calls
	Event *event
}

// viewEntry is one attempt to open a view.
type viewEntry struct {
	ID           uuid.UUID
	Client       string
	Mount        bool // or else the library
	LookAhead    bool
	Pin, Subtree string
	Timeout      time.Duration
	// Period, unless zero, is when any client may first have asked for the pin. Any may
	// end it a jobPeriod later.
	Period time.Time
	// Hydrated says that all of this view's reads succeeded before a restart.
	Hydrated bool
	// Offline says that it was opened and browsed with the link cut.
	Offline bool
	// Bystander says that it read what it had read before, beside another's abandoned reads.
	Bystander bool
	// Crowd says that it read one order with many others.
	Crowd bool
	// Late says that it read only what others of its crowd had finished, whose agents were then spoiled.
	Late bool

	Began, Opened time.Time
	Number        uint64 // zero if the attempt failed
	Snapshot      uuid.UUID
	Err           string
}

// calls are some of a view's calls. They follow the view in its record.
type calls struct {
	View  uuid.UUID
	Calls []call
}

type call struct {
	Question question
	Answer   answer
	Millis   int64
	Err      string
	At       int64 // when a failed or slow call ended, in Unix nanoseconds
}

type eventKind string

const (
	// From clients.
	clientStarted  eventKind = "client started"  // Who
	clientFinished eventKind = "client finished" // Who opened a last view, and all of its calls were answered
	recordEnded    eventKind = "record ended"
	unpinAsked     eventKind = "unpin asked" // Who is the pin's name
	pathUsed       eventKind = "path used"   // Number bytes came to Who by the way What

	// From the lab.
	faultPlanned eventKind = "fault planned" // What; a run without one is too light
	pathPlanned  eventKind = "path planned"  // What; a run that doesn't use it is too light
	faultDone    eventKind = "fault"         // What, on Who, from At until Until
	applied      eventKind = "applied"       // the source had the acknowledgement of Number
	holdBroken   eventKind = "hold broken"   // up to Number
	startedOver  eventKind = "started over"  // Who scanned or pulled all of snapshot Number
	crashed      eventKind = "crashed"       // Who ended by itself, saying What
	stuck        eventKind = "stuck"         // the lab didn't recover: What
	givenUp      eventKind = "given up"      // the run ended at its first violation
	leaked       eventKind = "leaked"        // What outlasted all jobs
	heldUp       eventKind = "held up"       // Who, a bad member of a crowd, kept others waiting: What
	intruded     eventKind = "intruded"      // Who, a user, did What to another
	misreported  eventKind = "misreported"   // status said What, which was untrue
	unkept       eventKind = "unkept"        // a rule of `keep` fell short: What
)

// damning are the kinds that fail a run, whatever else happens.
var damning = []eventKind{crashed, stuck, leaked, heldUp, intruded, misreported, unkept}

type event struct {
	Kind      eventKind
	At, Until time.Time
	Who, What string
	Number    uint64
}

// recorder writes a record. It is safe for concurrent use, and an error is kept
// for close.
type recorder struct {
	mu      sync.Mutex
	file    *os.File
	zstd    *zstd.Encoder
	encoder *gob.Encoder
	err     error
	damned  atomic.Bool // it has such an event
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("%w; give a new file in a directory that exists", err)
	}
	r := &recorder{file: file}
	r.zstd, _ = zstd.NewWriter(file, zstd.WithEncoderConcurrency(1)) // fails only on bad options
	r.encoder = gob.NewEncoder(r.zstd)
	_, r.err = file.WriteString(recordMagic)
	return r, nil
}

// add passes an entry to the kernel, so that a killed process leaves all but the
// calls that it hadn't added.
func (r *recorder) add(e entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = errors.Join(r.encoder.Encode(e), r.zstd.Flush())
	}
}

func (r *recorder) note(e event) {
	if e.At.IsZero() {
		e.At = time.Now()
	}
	if slices.Contains(damning, e.Kind) {
		r.damned.Store(true)
	}
	r.add(entry{Event: &e})
}

func (r *recorder) close() error {
	r.note(event{Kind: recordEnded})
	r.mu.Lock()
	defer r.mu.Unlock()
	err := errors.Join(r.err, r.zstd.Close(), r.file.Sync(), r.file.Close())
	r.err = os.ErrClosed // for clients that were stuck
	return err
}

// readRecord passes on each entry. A record may stop anywhere, as its machine may
// have; whole reports that it didn't.
func readRecord(path string, visit func(*entry) error) (whole bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	magic := make([]byte, len(recordMagic))
	if n, _ := io.ReadFull(file, magic); string(magic[:n]) != recordMagic[:n] {
		return false, fmt.Errorf("%s is not a record that this release reads; give files from `farsnap lab check record`", path)
	}
	stream, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return false, err
	}
	defer stream.Close()
	for decoder := gob.NewDecoder(stream); ; {
		var e entry
		if decoder.Decode(&e) != nil {
			return false, nil
		} else if e.Event != nil && e.Event.Kind == recordEnded {
			return true, nil
		} else if err := visit(&e); err != nil {
			return false, err
		}
	}
}
