package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"farsnap/internal/base/config"
	"farsnap/internal/worker/agent"
)

// Classes are the link's, most urgent first.
var Classes = []string{"waited", "tree", "look-ahead", "ahead", "background"}

// Fact is one line of a report's summary.
type Fact struct{ Name, Text string }

// Facts puts the report's figures into words.
func (r *Report) Facts() []Fact {
	facts := []Fact{{"Head", r.headText()}, {"Lag", r.lagText()}}
	add := func(name, format string, args ...any) {
		facts = append(facts, Fact{name, fmt.Sprintf(format, args...)})
	}
	if r.Transfer != nil {
		add("Transfer", "%s", r.Transfer.text())
	}
	if s := r.Source; s != nil {
		if s.Paused {
			add("Paused", "for %s so far; reads go on, but no snapshot is taken until `farsnap resume` at the source", Span(s.PausedSeconds))
		}
		add("Source", "%s", s.text())
		for _, m := range s.Machines {
			if !s.Stale {
				add("Machine", "%s", MachineText(m))
			}
		}
		add("Space", "%s", s.spaceText())
		for _, note := range s.Notes {
			add("Note", "%s", note)
		}
	}
	if r.Link != nil {
		add("Link", "%s", r.Link.text())
	}
	if s := r.Stores; s != nil {
		add("Stores", "%s", s.text())
		if s.Uncompared {
			add("Note", "the source no longer has some blocks of an earlier release, so they weren't rechecked; to be sure of right bytes, end the pins that were evacuated or lost their holds before the upgrade")
		}
	}
	if f := r.Fleet; f != nil {
		add("Workers", "%s", f.text())
		add("Supply", "%s", f.supplyText())
	}
	if r.OldestWaitSeconds > 0 {
		add("Waiting", "the oldest read has waited %s for the source", Span(r.OldestWaitSeconds))
	}
	return facts
}

func (r *Report) headText() string {
	switch {
	case r.Head == nil:
		return "unknown"
	case r.Head.Number == 0:
		return "none yet; jobs wait for the first snapshot"
	}
	return fmt.Sprintf("snapshot %d, taken %s ago, with %s entries", r.Head.Number, Span(r.Head.AgeSeconds), humanize.Comma(r.Head.Entries))
}

func (r *Report) lagText() string {
	switch {
	case r.Head == nil || r.Head.Number == 0 || r.Source == nil || r.Source.Stale:
		return "unknown"
	case r.Source.Newest.Number <= r.Head.Number:
		return "none"
	}
	return fmt.Sprintf("%s behind snapshot %d", Span(r.LagSeconds), r.Source.Newest.Number)
}

func (t *Transfer) text() string {
	text := fmt.Sprintf("snapshot %d from %s to %s: %s records, %s in %s", t.To, t.Sender, t.Node, humanize.Comma(t.Records), size(t.Bytes), Span(t.Seconds))
	if t.SecondsLeft >= 0 {
		text += fmt.Sprintf("; %d%%, about %s left", min(100*t.Records/t.TotalRecords, 100), Span(t.SecondsLeft))
	}
	return text
}

func (s *Source) text() string {
	text := s.Activity
	switch {
	case s.Stale:
		text = "last heard " + Span(s.SilentSeconds) + " ago"
	case s.Activity == "scanning":
		text += ", " + humanize.Comma(s.FilesScanned) + " files so far"
	}
	text += fmt.Sprintf("; its newest snapshot is %d", s.Newest.Number)
	for _, d := range s.Destinations {
		text += fmt.Sprintf("; %q has %d", d.Name, d.Applied)
	}
	return text
}

func (s *Source) spaceText() string {
	text := fmt.Sprintf("%s held in %s", size(s.HeldBytes), english.Plural(int(s.HeldSnapshots), "snapshot", ""))
	if s.HoldBudgetBytes > 0 {
		text += ", of a budget of " + size(s.HoldBudgetBytes)
	}
	if s.TotalBytes == 0 { // It has yet to be measured.
		return text
	}
	text += fmt.Sprintf("; %s of %s free", size(s.FreeBytes), size(s.TotalBytes))
	if s.SecondsUntilFull < 0 {
		return text + ", not filling"
	}
	return text + ", full in about " + Span(s.SecondsUntilFull)
}

func (l *Link) text() string {
	text := config.Rate(l.BytesPerSecond).String()
	if l.CapBytesPerSecond > 0 {
		text += ", capped at " + config.Rate(l.CapBytesPerSecond).String()
	}
	if l.RoundTripSeconds > 0 {
		text += ", round trip " + Span(l.RoundTripSeconds)
	}
	return text
}

func (s *Stores) text() string {
	text := "nothing read yet"
	if s.HitRate >= 0 {
		text = fmt.Sprintf("hit rate %.1f%% of %s blocks", 100*s.HitRate, humanize.Comma(s.Hits+s.Misses))
	}
	text += fmt.Sprintf("; %s of %s used", size(s.UsedBytes), size(s.CapacityBytes))
	if s.KeptBytes > 0 {
		text += ", " + size(s.KeptBytes) + " of it for evacuated pins"
	}
	return text
}

// Table is a part of the report in words.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
	limit   int // unless 0, there may be thousands of rows, of which the first matter most
	More    int // rows that were left out
}

// Tables returns those that have rows, with at most maxRows of a long one. Names from users are quoted.
func (r *Report) Tables(maxRows int) []Table {
	use := func(u Use) []string {
		return []string{config.Rate(u.BytesPerSecond).String(), size(u.WireBytes), size(u.QueuedBytes)}
	}
	classes := Table{Title: "Link", Columns: []string{"Class", "Rate", "Sent", "Queued"}}
	if r.Link != nil {
		for _, name := range Classes {
			classes.add(append([]string{name}, use(r.Link.Classes[name])...)...)
		}
	}
	jobs := Table{Title: "Jobs", limit: maxRows, Columns: []string{"Job", "User", "Snapshot", "Rate", "Sent", "Queued", "Workers", "State"}}
	jobs.More = max(len(r.Jobs)-maxRows, 0)
	for _, j := range r.Jobs[:len(r.Jobs)-jobs.More] {
		jobs.add(slices.Concat([]string{quoted(j.Name), j.userText(), number(j.Snapshot)}, use(j.Link), []string{number(uint64(j.Workers)), j.stateText()})...)
	}
	holds := Table{Title: "Holds", limit: maxRows, Columns: []string{"Hold", "Age", "Size", "Frees", "Pins", "Why"}}
	for _, h := range r.Holds {
		holds.add(number(h.Number), Span(h.AgeSeconds), size(h.Bytes), size(h.ExclusiveBytes), strconv.Itoa(len(h.Pins)+h.UnnamedPins), strings.Join(h.Reasons, ", "))
	}
	nodes := Table{Title: "Nodes", Columns: []string{"Node", "Role", "Address", "State", "Has"}}
	for _, n := range r.Nodes {
		nodes.add(cmp.Or(n.Name, "-"), n.Role, n.Address, n.State, n.contents())
	}
	views := Table{Title: "Views", Columns: []string{"View", "Snapshot", "At", "Read", "From", "Look-ahead"}}
	for _, v := range r.Views {
		views.add(strconv.Quote(cmp.Or(v.Pin.Name, v.Pin.ID)), number(v.Pin.Snapshot.Number), places(v), size(v.Stats.ReadBytes), suppliers(v), lookAhead(v))
	}
	cache := Table{Title: "Disk cache", Columns: []string{"Disk cache", "Blocks"}}
	if c := r.DiskCache; c != nil {
		cache.add(size(c.UsedBytes)+" of "+size(c.CapacityBytes), humanize.Comma(c.Blocks))
	}
	return slices.DeleteFunc([]Table{r.Fleet.table(), jobs, r.inputsTable(maxRows), r.plansTable(maxRows), classes, holds, nodes, views, cache}, func(t Table) bool { return len(t.Rows) == 0 })
}

func (t *Table) add(cells ...string) {
	if t.limit > 0 && len(t.Rows) == t.limit {
		t.More++
	} else {
		t.Rows = append(t.Rows, cells)
	}
}

func (n Node) contents() string {
	switch {
	case n.Witness:
		n.Witness = false
		return strings.TrimPrefix(n.contents()+", witness", "-, ")
	case n.CapacityBytes > 0:
		return size(n.UsedBytes) + " of " + size(n.CapacityBytes)
	case n.Newest > 0:
		return "snapshot " + number(n.Newest) + n.Catalog.text()
	}
	return "-"
}

func (d *CatalogDisk) text() string {
	if d == nil {
		return ""
	}
	text := "; " + size(d.Bytes) + ", " + size(d.FreeBytes) + " free"
	if d.SecondsUntilFull >= 0 {
		text += ", full in " + Span(float64(d.SecondsUntilFull))
	}
	return text
}

func places(v agent.View) string {
	if len(v.Uses) == 0 {
		return "-"
	}
	text := quoted(v.Uses[0].Path)
	if len(v.Uses) > 1 {
		text += fmt.Sprintf(" and %d more", len(v.Uses)-1)
	}
	return text
}

// suppliers says where a view's bytes came from.
func suppliers(v agent.View) string {
	text := "site " + size(v.Stats.SiteBytes)
	if v.Stats.PoolBytes > 0 {
		text = "pool " + size(v.Stats.PoolBytes) + ", " + text
	}
	if v.Stats.DiskBytes > 0 {
		text = "disk " + size(v.Stats.DiskBytes) + ", " + text
	}
	return text
}

func lookAhead(v agent.View) string {
	switch s := v.Stats; {
	case s.LookAhead:
		return fmt.Sprintf("on; %s of %s went unread", size(s.LookAheadUnreadBytes), size(s.LookAheadBytes))
	case s.ColdWaits > 0:
		return fmt.Sprintf("off; stalled %s on %s, which --look-ahead can cut", Span(s.ColdWait.Seconds()), english.Plural(int(s.ColdWaits), "cold open", ""))
	}
	return "off"
}

// Span gives a number of seconds as precisely as a person wants it.
func Span[N int64 | float64](seconds N) string {
	const day = 24 * 60 * 60
	d := time.Duration(float64(seconds) * float64(time.Second))
	switch {
	case seconds >= 2*day:
		return humanize.Comma(int64(seconds/day)) + " days"
	case d >= time.Hour:
		return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
	case d >= time.Second:
		return d.Round(time.Second).String()
	}
	return d.Round(time.Millisecond).String()
}

func size(bytes int64) string { return config.Size(bytes).String() }

func number(n uint64) string {
	if n == 0 {
		return "-"
	}
	return strconv.FormatUint(n, 10)
}

func quoted(name string) string {
	if name == "" {
		return "-"
	}
	return strconv.Quote(name)
}
