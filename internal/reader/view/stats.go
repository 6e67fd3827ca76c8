package view

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/reader/memory"
	"farsnap/internal/rpc/pb"
)

// Stats is what a view has done so far.
type Stats struct {
	ReadBytes int64 `json:"read_bytes"`
	// ColdWaits counts the reads that had to ask the source. ColdWait is the time that
	// they waited, with that spent waiting for read-ahead. It is added up, so parallel
	// readers can make it longer than the job.
	ColdWaits int64         `json:"cold_waits"`
	ColdWait  time.Duration `json:"cold_wait_nanos"`
	// StoreWaits counts the reads that had to ask a store, cold or not.
	StoreWaits int64 `json:"store_waits"`
	// GuessedWireBytes crossed the link because of this view's prefetches of any kind. Its name is
	// part of package client and of the JSON.
	GuessedWireBytes int64 `json:"guessed_wire_bytes"`
	// LookAhead is whether look-ahead is on, by the view's option or the site's.
	LookAhead bool `json:"look_ahead"`
	// LookAheadBytes is what look-ahead has asked for, before compression, and
	// LookAheadUnreadBytes the part in files that the job hasn't opened.
	LookAheadBytes       int64 `json:"look_ahead_bytes"`
	LookAheadUnreadBytes int64 `json:"look_ahead_unread_bytes"`
	// DataSet, unless nil, is the latest that look-ahead would have fetched, if it were on or had room.
	DataSet *DataSet `json:"data_set,omitempty"`
	// SiteBytes came from stores and in feeds, as they travelled.
	SiteBytes int64 `json:"site_bytes"`
	// DiskBytes is the part of ReadBytes that came from this worker's own disks.
	DiskBytes int64 `json:"disk_bytes"`
	// PoolBytes came from the disks of the pin's other workers, as they travelled.
	PoolBytes int64 `json:"pool_bytes"`
	// ListWait is the time that reads waited for a reading list and its feed, added up.
	ListWait time.Duration `json:"list_wait_nanos"`
	// Waited is the time in which any call was waiting, by its cause.
	Waited Waited `json:"waited"`
	// Prefetch has what each kind of prefetch brought into memory.
	Prefetch PrefetchStats `json:"prefetch"`

	listBytes int64 // the part of SiteBytes in lists' packs
}

// Redact leaves out what lists have brought unasked, which would tell the sizes of other users' files.
func Redact(s Stats) Stats {
	s.SiteBytes, s.Prefetch.List.FetchedBytes = max(s.SiteBytes-s.listBytes, 0)+s.Prefetch.List.ReadBytes, s.Prefetch.List.ReadBytes
	s.Prefetch.Loader.FetchedBytes = s.Prefetch.Loader.ReadBytes
	return s
}

// PrefetchStats has the kinds of prefetch.
type PrefetchStats struct {
	ReadAhead Prefetched `json:"read_ahead"`
	FileFeed  Prefetched `json:"file_feed"`
	List      Prefetched `json:"list"`
	Region    Prefetched `json:"region"`
	Order     Prefetched `json:"order"`
	// Loader is what a loader has put in the kernel, from any of those.
	Loader Prefetched `json:"loader"`
}

// Prefetched counts bytes before compression. Those fetched and not read were wasted.
type Prefetched struct {
	FetchedBytes int64 `json:"fetched_bytes"`
	ReadBytes    int64 `json:"read_bytes"`
}

func total(t *memory.Tally) Prefetched { return Prefetched{t.FetchedBytes.Load(), t.ReadBytes.Load()} }

// What all views of this process have taken.
var fromSite, fromDisk, fromPool = suppliedFrom("site"), suppliedFrom("disk"), suppliedFrom("pool")

func suppliedFrom(place string) *atomic.Int64 {
	var bytes atomic.Int64
	promauto.NewCounterFunc(prometheus.CounterOpts{
		Name: "farsnap_view_supplied_bytes_total", Help: "Bytes that this worker's views have taken, by where they came from.",
		ConstLabels: prometheus.Labels{"from": place},
	}, func() float64 { return float64(bytes.Load()) })
	return &bytes
}

// Supplied returns those counts.
func Supplied() *pb.Supply {
	return &pb.Supply{Site: fromSite.Load(), Pool: fromPool.Load(), Disk: fromDisk.Load()}
}

// supplied counts a view's bytes from one place.
type supplied struct{ atomic.Int64 }

func (s *supplied) add(all *atomic.Int64, bytes int64) {
	s.Add(bytes)
	all.Add(bytes)
}

type counters struct {
	read, storeWaits, coldWaits, coldNanos, prefetchedWire, listNanos, listBytes atomic.Int64

	site, disk, pool supplied
	clock            waitClock

	readAhead, fileFeed, list, region, order, loader memory.Tally
}

func (c *counters) waitedCold(d time.Duration) {
	c.coldWaits.Add(1)
	c.coldNanos.Add(int64(d))
}

// Stats returns the view's counters.
func (v *View) Stats() Stats {
	asked, unread := v.policies.count()
	return Stats{
		ReadBytes: v.stats.read.Load(), ColdWaits: v.stats.coldWaits.Load(), ColdWait: time.Duration(v.stats.coldNanos.Load()),
		StoreWaits: v.stats.storeWaits.Load(), GuessedWireBytes: v.stats.prefetchedWire.Load(),
		LookAhead: v.looksAhead(), LookAheadBytes: asked, LookAheadUnreadBytes: unread, DataSet: v.policies.sets.unserved.Load(),
		SiteBytes: v.stats.site.Load(), DiskBytes: v.stats.disk.Load(), PoolBytes: v.stats.pool.Load(),
		Waited:   v.stats.clock.read(time.Duration(v.stats.coldNanos.Load())),
		ListWait: time.Duration(v.stats.listNanos.Load()), listBytes: v.stats.listBytes.Load(),
		Prefetch: PrefetchStats{total(&v.stats.readAhead), total(&v.stats.fileFeed), total(&v.stats.list), total(&v.stats.region), total(&v.stats.order), total(&v.stats.loader)},
	}
}
