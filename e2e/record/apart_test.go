package main

import (
	"os"
	"reflect"
	"testing"
)

func TestANewLifeInheritsTheLivePinsAndWhatTheyRead(t *testing.T) {
	file := t.TempDir() + "/record"
	p := &part{site: &site{run: &run{rec: newRecorder(file)}}}
	leases := p.inherit([]event{
		{Kind: "begun", Name: "pin", Lease: "live", Subtree: "a"},
		{Kind: "pin", Lease: "live", Name: "live"},
		{Kind: "pin", Lease: "ended"},
		{Kind: "pin", Lease: "ending"},
		{Kind: "begun", Name: "pin", Lease: "unconfirmed"},
		{Kind: "view", View: 1, Lease: "live"},
		{Kind: "view", View: 2},
		{Kind: "read", View: 1, Path: "read", Count: 2},
		{Kind: "read", View: 1, Path: "read", Count: 1},
		{Kind: "read", View: 1, Path: "failed", Count: 1, Err: "input/output error"},
		{Kind: "read", View: 2, Path: "unpinned", Count: 1},
		{Kind: "begun", Name: "unpin", Lease: "ended"},
		{Kind: "unpin", Lease: "ended"},
		{Kind: "begun", Name: "unpin", Lease: "ending", Start: 7},
	})
	if len(leases) != 1 {
		t.Fatalf("it has %d leases", len(leases))
	} else if l := leases[0]; l.name != "live" || l.subtree != "a" || !reflect.DeepEqual(l.used(), []event{{Path: "read", Count: 2}}) {
		t.Errorf("it has %s of %q, which has read %+v", l.name, l.subtree, l.used())
	}
	if added := readRecord(file); len(added) != 1 || added[0].Lease != "ending" || added[0].Start != 7 || added[0].Err == "" {
		t.Errorf("it has recorded %+v", added)
	}
}

func TestANotedFaultLastsUntilTheNextLine(t *testing.T) {
	file := t.TempDir() + "/faults"
	if err := os.WriteFile(file, []byte("1.5 cut x-store0 link\r\n2 lossy source\n\n3\n4 unfinished source\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	got := (&run{sites: []*site{{name: "x"}}}).notedFaults(file)
	want := []event{
		{Kind: "fault", Site: "x", Name: "cut", Who: "x-store0 link", Start: 1500, End: 2000},
		{Kind: "fault", Site: "x", Name: "lossy", Who: "source", Start: 2000, End: 3000},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
