// Package status gathers what the daemons say of themselves into one report, for
// `farsnap status` and the status page.
package status

import (
	"time"

	"github.com/google/uuid"

	"farsnap/internal/source/console"
	"farsnap/internal/worker/agent"
)

// Report is all that could be learned at one moment. A nil part is unknown, and a
// Problem says why. No list is nil.
type Report struct {
	Time     time.Time `json:"time"`
	Problems []Problem `json:"problems"`

	Head *Snapshot `json:"head"` // number 0 before the first is applied
	// LagSeconds is how much older the head is than Source.Newest.
	LagSeconds float64   `json:"lag_seconds"`
	Transfer   *Transfer `json:"transfer"` // nil if none is under way
	Source     *Source   `json:"source"`
	Link       *Link     `json:"link"`
	Stores     *Stores   `json:"stores"` // nil at the source
	Fleet      *Fleet    `json:"fleet"`  // likewise
	// OldestWaitSeconds is the age of the oldest read that waits for the source.
	OldestWaitSeconds float64 `json:"oldest_wait_seconds"`

	Nodes  []Node           `json:"nodes"` // empty at the source
	Jobs   []Job            `json:"jobs"`
	Inputs []Input          `json:"inputs"` // empty at the source
	Plans  []Plan           `json:"plans"`  // empty at the source
	Holds  console.HoldList `json:"holds"`
	Views  []agent.View     `json:"views"` // of this worker
	// DiskCache is this worker's, or nil if it has none.
	DiskCache *DiskCache `json:"disk_cache"`
}

// DiskCache is the contents that a worker keeps on its own disks.
type DiskCache struct {
	UsedBytes     int64 `json:"used_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"` // of the disks that work, as far as they have room
	Blocks        int64 `json:"blocks"`
}

// Problem is something that an operator should mend.
type Problem struct {
	What   string `json:"what"`
	Remedy string `json:"remedy"`
}

// Snapshot names one state of the tree.
type Snapshot struct {
	Number     uint64    `json:"number"`
	UUID       uuid.UUID `json:"uuid,omitzero"`
	Taken      time.Time `json:"taken,omitzero"`
	AgeSeconds int64     `json:"age_seconds"`
	Entries    int64     `json:"entries"`
}

// Transfer is the tree on its way to a catalog node.
type Transfer struct {
	Node         string  `json:"node"`
	Sender       string  `json:"sender"` // "source" or a catalog node
	From         uint64  `json:"from"`
	To           uint64  `json:"to"`
	Bytes        int64   `json:"bytes"`
	Records      int64   `json:"records"`
	TotalRecords int64   `json:"total_records"` // 0 for a diff
	Seconds      float64 `json:"seconds"`
	SecondsLeft  float64 `json:"seconds_left"` // -1 if unknown
}

// Source is the source daemon as it was last heard.
type Source struct {
	// Stale means that it has stopped answering, so that this, Holds and
	// LagSeconds are SilentSeconds old.
	Stale         bool     `json:"stale"`
	SilentSeconds float64  `json:"silent_seconds"`
	Newest        Snapshot `json:"newest"`
	Activity      string   `json:"activity"`
	Paused        bool     `json:"paused"`
	PausedSeconds int64    `json:"paused_seconds,omitzero"`
	FilesScanned  int64    `json:"files_scanned"` // since the daemon started
	ChangesRead   int64    `json:"changes_read"`

	HeldSnapshots    int64 `json:"held_snapshots"`
	HeldBytes        int64 `json:"held_bytes"`        // -1 if unknown
	HoldBudgetBytes  int64 `json:"hold_budget_bytes"` // 0 if none is set
	FreeBytes        int64 `json:"free_bytes"`
	TotalBytes       int64 `json:"total_bytes"`
	SecondsUntilFull int64 `json:"seconds_until_full"` // -1 if it isn't filling

	Destinations []Destination     `json:"destinations"`
	Machines     []console.Machine `json:"machines,omitempty"` // if it has several
	Notes        []string          `json:"notes"`              // the driver's
}

// Destination is how far the source knows one to have come.
type Destination struct {
	Name          string `json:"name"`
	Applied       uint64 `json:"applied"`
	Offered       uint64 `json:"offered"`        // 0 for none
	SilentSeconds int64  `json:"silent_seconds"` // -1 if it hasn't called yet
}

// Link is what the source is sending.
type Link struct {
	BytesPerSecond    int64          `json:"bytes_per_second"`
	CapBytesPerSecond int64          `json:"cap_bytes_per_second"` // 0 for none
	RoundTripSeconds  float64        `json:"round_trip_seconds"`
	Classes           map[string]Use `json:"classes"`
}

// Use is what a class or a job has had of the link, and still wants.
type Use struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
	WireBytes      int64 `json:"wire_bytes"`
	ReferredBytes  int64 `json:"referred_bytes"`
	RawBytes       int64 `json:"raw_bytes"`
	QueuedBytes    int64 `json:"queued_bytes"`
}

// Stores adds up those that answer. Each counts from its own start.
type Stores struct {
	Hits          int64   `json:"hits"`
	Misses        int64   `json:"misses"`
	HitRate       float64 `json:"hit_rate"` // from 0 to 1; -1 before any read
	UsedBytes     int64   `json:"used_bytes"`
	KeptBytes     int64   `json:"kept_bytes"` // for evacuated pins
	CapacityBytes int64   `json:"capacity_bytes"`
	Uncompared    bool    `json:"uncompared,omitzero"` // see pb.StoreReport
}

// Node is one role of one node.
type Node struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address"`
	State   string `json:"state"`

	Newest        uint64 `json:"newest,omitzero"` // of a catalog node
	UsedBytes     int64  `json:"used_bytes,omitzero"`
	CapacityBytes int64  `json:"capacity_bytes,omitzero"`
	Witness       bool   `json:"witness,omitzero"`
	Disks         []Disk `json:"disks,omitempty"` // of a store that has node.store.dirs

	Catalog *CatalogDisk `json:"catalog,omitempty"`
}

// CatalogDisk is the space that a node's catalog takes, and has left.
type CatalogDisk struct {
	Bytes            int64 `json:"bytes"`
	FreeBytes        int64 `json:"free_bytes"`
	SecondsUntilFull int64 `json:"seconds_until_full"` // -1 if it isn't growing
}

// Disk is one of a store's. Its State is serving, indexing, slow, read-only or failed.
type Disk struct {
	Dir           string `json:"dir"`
	State         string `json:"state"`
	UsedBytes     int64  `json:"used_bytes"`
	CapacityBytes int64  `json:"capacity_bytes"`
}

// Job is a pin, or something that has lately used the link.
type Job struct {
	uid uint32 // tells two users' pins of one name apart

	Name     string `json:"name"` // the pin's name, or else its id
	User     string `json:"user"`
	Snapshot uint64 `json:"snapshot"` // 0 if no pin of it is known
	Link     Use    `json:"link"`

	Workers int64 `json:"workers"` // that have a view of it
	Waiting int64 `json:"waiting"` // of those
	// State is the last of States that any of them has. Host has had it for longest, which is StateSeconds.
	State        string `json:"state,omitzero"`
	Host         string `json:"host,omitzero"`
	StateSeconds int64  `json:"state_seconds,omitzero"`
}
