package zfs

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	// A source's shelter is in no tree, and comes and goes with its files.
	shelterPattern = regexp.MustCompile(`/\.farsnap-[0-9a-f]{8}$`)
	// `zfs receive -F` gives that name to a child that the sender lacks, if it can't be destroyed at once.
	setAsidePattern = regexp.MustCompile(`/recv-\d+-\d+$`)
)

// review is what the pool's history says of a snapshot of the top, and of the time since. A survey
// shows the datasets as they are, which is as they were only if the history has no change to them.
type review struct {
	top snapshot
	// name is the top's, as of the last event. It is known once the snapshot's own event has been found.
	name     string
	original string // the snapshot's name when it was made
	found    bool
	born     map[uint64]bool // the datasets that it never had, by object
	change   string          // the first that moved a child, or removed one
	topMoved bool            // with the children that inherit their mount points

	arrived  []event         // in the snapshot's transaction
	excluded map[string]bool // by name below the top
}

// review must follow the survey.
func (d *Driver) review(ctx context.Context, s survey, top snapshot) (*review, error) {
	r := &review{top: top, born: map[uint64]bool{}, excluded: map[string]bool{}}
	first, ownPoints := s.rows[0], false
	for _, child := range s.rows[1:] {
		below, point := child["name"][len(first["name"]):], child["mountpoint"]
		r.excluded[below] = child.excluded()
		ownPoints = ownPoints || !child.excluded() && path.IsAbs(point) && point != path.Join(first["mountpoint"], below)
	}
	if err := d.events.since(ctx, top.txg, r.take); err != nil {
		return nil, err
	}
	if !r.found {
		d.events.forget()
	}
	if r.change == "" && r.found && (r.topMoved && ownPoints || r.name != inPool(first["name"]) && len(s.rows) > 1) {
		r.change = first["name"] + " was moved"
	}
	return r, nil
}

// received reports whether the snapshot, or a child's of its name and transaction, came by `zfs receive`.
func (r *review) received() bool {
	return r.found && slices.ContainsFunc(r.arrived, func(e event) bool {
		return atOrBelow(e.name, datasetOf(r.original)) && e.detail == "snap="+shortName(r.original)
	})
}

func (r *review) take(e event) {
	switch {
	case e == gap: // It may hide any change since the snapshot.
		r.found = false
	case e.kind == "finish receiving":
		// The object is a new dataset's, or else that of a clone that is then destroyed.
		if r.born[e.object] = true; e.txg == r.top.txg {
			r.arrived = append(r.arrived, e)
		}
	case e.kind == "snapshot" && e.txg == r.top.txg && e.object == r.top.object:
		r.name, r.original, r.found = datasetOf(e.name), e.name, true
	case e.ofSnapshot() || strings.Contains(e.name, "%") || !r.found && e.txg == r.top.txg:
	case e.kind == "create" || e.kind == "clone" || e.kind == "receive":
		r.born[e.object] = true
	case shelterPattern.MatchString(e.name), e.kind == "destroy" && setAsidePattern.MatchString(e.name) && r.received():
		r.born[e.object] = true
	case !r.found:
	case e.kind == "rename" && atOrBelow(r.name, e.name):
		r.name, r.topMoved = e.newName()+r.name[len(e.name):], true
	case e.kind == "rename":
		r.note(e, "was renamed", e.name, e.newName())
	case e.kind == "destroy":
		r.note(e, "was destroyed", e.name)
	case e.kind == "set" || e.kind == "inherit":
		property, _, _ := strings.Cut(e.detail, "=")
		if property == "mountpoint" || property == "canmount" {
			r.note(e, "was given another "+property, e.name)
		}
		r.topMoved = r.topMoved || property == "mountpoint" && atOrBelow(r.name, e.name)
	}
}

// note takes a change to a dataset that had some names.
func (r *review) note(e event, what string, names ...string) {
	if i := slices.IndexFunc(names, r.inTree); i >= 0 && !r.born[e.object] && r.change == "" {
		r.change = fmt.Sprintf("the child %s %s", names[i][len(r.name)+1:], what)
	}
}

// inTree goes by the nearest dataset that is still there.
func (r *review) inTree(name string) bool {
	if name == r.name || !atOrBelow(name, r.name) {
		return false
	}
	for below := range above(name[len(r.name):] + "/") {
		if excluded, ok := r.excluded[below]; ok {
			return !excluded
		}
	}
	return true
}
