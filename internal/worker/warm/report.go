package warm

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/model/glob"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// Report is what a task has found and done so far. Bytes are before compression,
// and leave out the holes that the tree lists.
type Report struct {
	// Files and Bytes are what the paths name. They grow until Counted.
	Files   int64 `json:"files"`
	Bytes   int64 `json:"bytes"`
	Counted bool  `json:"counted"`
	// Denied counts the files and directories that the user may not read.
	Denied int64 `json:"denied"`
	// Nested counts the nested subvolumes and mounts, whose files the snapshot lacks.
	Nested int64 `json:"nested"`
	// UnfollowedLinks counts the symbolic links below directories that were left out.
	UnfollowedLinks int64 `json:"unfollowed_links"`
	// BadLines counts the lines of a list that name nothing, and FirstBadLines says why.
	BadLines      int64    `json:"bad_lines"`
	FirstBadLines []string `json:"first_bad_lines,omitzero"`

	DoneBytes int64 `json:"done_bytes"`
	// MissingBytes, of the done, were not hydrated beforehand.
	MissingBytes int64 `json:"missing_bytes"`
	// WireBytes crossed the link because of this task alone.
	WireBytes int64 `json:"wire_bytes"`
	// FailedBytes could not be had from the source.
	FailedBytes int64 `json:"failed_bytes"`
	// ColdBytes were on no store when a warm ended. They include the failed.
	ColdBytes int64 `json:"cold_bytes"`
	// EvictedBytes were dropped. KeptBytes weren't, being evacuated or under a rule.
	EvictedBytes int64 `json:"evicted_bytes"`
	KeptBytes    int64 `json:"kept_bytes"`
	// SilentStores didn't say what they have, and were left out.
	SilentStores []string `json:"silent_stores,omitzero"`

	// RoomBytes is what the stores that are up can hold.
	RoomBytes     int64   `json:"room_bytes"`
	ExceedsStores bool    `json:"exceeds_stores"`
	Seconds       float64 `json:"seconds"`
}

// tally is a Report that several goroutines add to.
type tally struct {
	started time.Time
	mu      sync.Mutex
	sums    Report
}

func (t *tally) update(change func(*Report)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.sums)
}

func (t *tally) deny(why error) {
	t.update(func(r *Report) {
		if errors.Is(why, glob.ErrGap) {
			r.Nested++
		} else {
			r.Denied++
		}
	})
}

func (t *tally) unfollowed(links int64) {
	t.update(func(r *Report) { r.UnfollowedLinks += links })
}

func (t *tally) badLine(why string) {
	const named = 10
	t.update(func(r *Report) {
		if r.BadLines++; r.BadLines <= named {
			r.FirstBadLines = append(slices.Clip(r.FirstBadLines), why)
		}
	})
}

func (t *tally) silent(stores []string) {
	t.update(func(r *Report) {
		for _, store := range stores {
			if !slices.Contains(r.SilentStores, store) {
				r.SilentStores = append(slices.Clip(r.SilentStores), store)
			}
		}
	})
}

// found counts files, and returns their bytes.
func (t *tally) found(files []file) (bytes int64) {
	for _, f := range files {
		bytes = plus(bytes, f.bytes)
	}
	t.update(func(r *Report) { r.Files, r.Bytes = r.Files+int64(len(files)), plus(r.Bytes, bytes) })
	return bytes
}

// plus stops at the largest number, which a few sparse files can pass.
func plus(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

func (t *tally) report() (r Report) {
	t.update(func(sums *Report) { r = *sums })
	r.Seconds = time.Since(t.started).Seconds()
	r.ExceedsStores = r.RoomBytes > 0 && r.Bytes > r.RoomBytes
	return r
}

func size(n int64) string { return config.Size(n).String() }

// span rounds a number of seconds for people.
func span(seconds float64) time.Duration {
	d := time.Duration(min(seconds, 1e9) * float64(time.Second))
	if d < 10*time.Second {
		return d.Round(10 * time.Millisecond)
	}
	return d.Round(time.Second)
}

// PrintEvicted writes the result of an evict.
func (r Report) PrintEvicted(w io.Writer) {
	r.printFound(w)
	fmt.Fprintf(w, "evicted %s\n", size(r.EvictedBytes))
}

// PrintWarmed writes the result of a warm.
func (r Report) PrintWarmed(w io.Writer) {
	r.printFound(w)
	fmt.Fprintf(w, "fetched %s in %v (%s on the link); %s was already hydrated\n",
		size(r.MissingBytes-r.FailedBytes), span(r.Seconds), size(r.WireBytes), size(r.DoneBytes-r.MissingBytes))
}

func (r Report) printFound(w io.Writer) {
	fmt.Fprintf(w, "%s %s, %s: ", humanize.Comma(r.Files), english.PluralWord(int(r.Files), "file", ""), size(r.Bytes))
}

// Warnings returns what the user should know beside the result.
func (r Report) Warnings() (lines []string) {
	lines = slices.Clone(r.FirstBadLines)
	if r.UnfollowedLinks > 0 {
		lines = append(lines, fmt.Sprintf("left out %s; 'DIR/**' follows all below DIR that lead to something in the tree, "+
			"and --source-path says where absolute ones take its top to be",
			english.Plural(int(r.UnfollowedLinks), "symbolic link", "")))
	}
	if r.ExceedsStores {
		lines = append(lines, fmt.Sprintf("this is more than the stores hold (%s), so unless it compresses, its end pushes out its start; warm a part at a time",
			size(r.RoomBytes)))
	}
	if r.Nested > 0 {
		lines = append(lines, fmt.Sprintf("left out %d nested subvolumes or mounts, in which jobs get errors; see `farsnap status`", r.Nested))
	}
	if r.Denied > 0 {
		lines = append(lines, fmt.Sprintf("left out %d files or directories that you may not read", r.Denied))
	}
	if len(r.SilentStores) > 0 {
		lines = append(lines, fmt.Sprintf("left out the stores %q, which didn't answer; see `farsnap status`", r.SilentStores))
	}
	if r.KeptBytes > 0 {
		lines = append(lines, fmt.Sprintf("%s is still hydrated: it is evacuated, `farsnap keep` keeps it, or a job has read it again", size(r.KeptBytes)))
	}
	return lines
}

// Err reports a task that ended, but didn't do all that it was asked to.
func (r Report) Err() error {
	switch {
	case r.FailedBytes > 0:
		return fmt.Errorf("the source no longer holds or can't read %s of these files; `farsnap status` may say why", size(r.FailedBytes))
	case r.ColdBytes > 0 && len(r.SilentStores) > 0:
		return fmt.Errorf("%s of these files is on none of the stores that answer; see `farsnap status`, and warm them again", size(r.ColdBytes))
	case r.ColdBytes > 0:
		return fmt.Errorf("%s of these files is cold again: the stores had no room to keep it, or one has failed; "+
			"see `farsnap status`, or warm a part at a time", size(r.ColdBytes))
	case r.BadLines > 0:
		return fmt.Errorf("left out %s of the list", english.Plural(int(r.BadLines), "line", ""))
	case r.Files == 0 && r.UnfollowedLinks > 0:
		return errors.New("found only symbolic links that lead to no file")
	}
	return nil
}
