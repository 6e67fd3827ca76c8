package console

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/retain"
)

// Hold is one held snapshot, as `farsnap holds` reports it.
type Hold struct {
	Number         uint64    `json:"number"` // 0 if the source's catalog lacks it
	UUID           string    `json:"uuid"`
	Taken          time.Time `json:"taken"`
	AgeSeconds     int64     `json:"age_seconds"`
	Destinations   []string  `json:"destinations"`
	Reasons        []string  `json:"reasons"`
	Pins           []Pin     `json:"pins"`
	UnnamedPins    int       `json:"unnamed_pins"`    // beside Pins
	Bytes          int64     `json:"bytes"`           // -1 if unknown
	ExclusiveBytes int64     `json:"exclusive_bytes"` // what releasing it alone would free, or -1
}

// Pin is a job that needs a hold.
type Pin struct {
	Job      string `json:"job"`
	User     string `json:"user"`
	Snapshot uint64 `json:"snapshot"` // older than the hold once it is evacuated
}

// HoldList is oldest first.
type HoldList []Hold

// ListHolds converts a reply. No list in the result is nil.
func ListHolds(reply *pb.HoldsReply) HoldList {
	list := HoldList{}
	for _, h := range reply.Holds {
		taken := time.Unix(h.TakenUnix, 0).UTC()
		hold := Hold{
			Number: h.Number, UUID: h.Uuid, Taken: taken, AgeSeconds: max(int64(time.Since(taken).Seconds()), 0),
			Destinations: append([]string{}, h.Destinations...), Reasons: append([]string{}, h.Reasons...), Pins: []Pin{},
			Bytes: h.Bytes, ExclusiveBytes: h.ExclusiveBytes,
		}
		list = append(list, listPins(hold, h.Pins))
	}
	return list
}

func listPins(h Hold, pins []*pb.Claim) Hold {
	for _, pin := range pins {
		if h.UnnamedPins += int(pin.Unnamed); pin.Unnamed == 0 {
			h.Pins = append(h.Pins, Pin{Job: pin.Job, User: pin.User, Snapshot: pin.Snapshot})
		}
	}
	return h
}

// jobs names the first few.
func (h Hold) jobs() string {
	jobs := make([]string, len(h.Pins))
	for i, pin := range h.Pins {
		jobs[i] = pin.Job
	}
	return printable.FewOf(jobs, len(jobs)+h.UnnamedPins)
}

// Print writes a table.
func (list HoldList) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SNAPSHOT\tAGE\tSIZE\tFREES\tWHY\tDESTINATION\tPINS")
	for _, h := range list {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", h.Name(), time.Duration(h.AgeSeconds)*time.Second,
			config.Size(h.Bytes), config.Size(h.ExclusiveBytes), strings.Join(h.Reasons, ","), printable.Few(h.Destinations), h.jobs())
	}
	_ = table.Flush()
}

// PrintHurt names everyone whom losing these holds may cost files.
func (list HoldList) PrintHurt(w io.Writer) {
	var hurt []string
	for _, h := range list {
		for _, pin := range h.Pins {
			hurt = append(hurt, fmt.Sprintf("job %q of user %q, on snapshot %d", pin.Job, pin.User, pin.Snapshot))
		}
		if h.UnnamedPins > 0 {
			hurt = append(hurt, fmt.Sprintf("%d more jobs on hold %s, which `farsnap pins` lists at the destination", h.UnnamedPins, h.Name()))
		}
		if slices.Contains(h.Reasons, retain.ReasonHead) || slices.Contains(h.Reasons, retain.ReasonOffer) || slices.Contains(h.Reasons, retain.ReasonUnconfirmed) {
			hurt = append(hurt, "any job on snapshot "+h.Name()+" that the source hasn't heard of, or that starts on it")
		}
	}
	if len(hurt) > 0 {
		fmt.Fprintf(w, "\nFiles that have changed since, and aren't hydrated, read as errors for:\n  %s\n", strings.Join(hurt, "\n  "))
	}
}

// Name is how the operator names the hold.
func (h Hold) Name() string {
	if h.Number == 0 {
		return h.UUID
	}
	return strconv.FormatUint(h.Number, 10)
}
