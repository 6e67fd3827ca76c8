package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

type storeDisk struct{ Dir, State string }

type status struct {
	Problems []struct{ What string }
	Head     struct{ Number int64 }
	Nodes    []struct {
		Name, Role, State string
		Newest            int64
		Witness           bool
		Disks             []storeDisk
	}
	Plans  []struct{ Node, Path string }
	Source struct {
		Scanned int64 `json:"files_scanned"`
		Stale   bool
	}
	Stores struct {
		Kept int64 `json:"kept_bytes"`
	}
}

func (s *site) status() (st status, err error) {
	return st, s.nodes[0].ask(15*time.Second, 0, &st, "status", "--json")
}

// whole succeeds if each node of that role is in service, with all that it should have of that snapshot.
func (s *site) whole(role string, number int64) error {
	st, err := s.status()
	good := 0
	for _, n := range st.Nodes {
		if slices.ContainsFunc(n.Disks, func(d storeDisk) bool { return d.State != "serving" }) {
			continue
		} else if n.Role == role && (n.State == "serving" || slices.Contains([]string{"leader", "follower", "mirror"}, n.State) && n.Newest >= number) {
			good++
		}
	}
	if want := len(s.those(func(m *machine) bool { return role == "store" && m.store || role != "store" && (m.voter || m.mirror) })); err == nil && good < want {
		err = fmt.Errorf("site %s wants snapshot %d, and has %+v", s.name, number, st)
	}
	return err
}

// catchesUp returns a test of whether every catalog node has a snapshot from after its first call.
func (s *site) catchesUp() func() error {
	var after int64
	return func() error {
		if after == 0 {
			st, err := s.status()
			if err != nil || st.Head.Number == 0 {
				return errors.Join(err, fmt.Errorf("site %s has no head: %v", s.name, st.Problems))
			}
			after = st.Head.Number
		}
		return s.whole("catalog", after+1)
	}
}

// healthy succeeds once all nodes serve, and a new job at each site sees the present generation.
func (r *run) healthy() error {
	for _, s := range r.sites {
		if err := errors.Join(s.whole("catalog", 1), s.whole("store", 0)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
		want, at := r.tree.generation.Load()-3, r.path("at")
		out, err := s.workers[0].command(ctx, 0, "run", "--at", at, "--", "readlink", at+"/"+generationLink).CombinedOutput()
		cancel()
		var got int64
		if _, _ = fmt.Sscan(lastLine(string(out)), &got); err != nil || got < want {
			st, _ := s.status()
			return errors.Join(err, fmt.Errorf("a job at %s wants generation %d, and says %q; %v", s.name, want, out, st.Problems))
		}
	}
	return nil
}
