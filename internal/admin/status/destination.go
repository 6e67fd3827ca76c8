package status

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Some of the states of a Node.
const (
	Leader      = "leader"
	Slow        = "slow"
	Unreachable = "unreachable"
)

// fromSurvey fills the report at the destination.
func (r *Report) fromSurvey(survey *pb.SiteSurvey) {
	var reports []*pb.ReplicaReport
	for _, a := range survey.Catalogs {
		if a.Report != nil {
			reports = append(reports, a.Report)
		}
	}
	slices.SortStableFunc(reports, func(a, b *pb.ReplicaReport) int {
		return cmp.Or(cmp.Compare(authority(b), authority(a)), cmp.Compare(b.Head.GetNumber(), a.Head.GetNumber()))
	})
	for _, pin := range survey.Pins {
		r.Jobs = append(r.Jobs, Job{uid: pin.Owner.GetUid(), Name: pin.Job(), User: pin.Owner.GetUser(), Snapshot: pin.Snapshot.GetNumber()})
	}
	r.addFleet(survey.Fleet)
	r.addPlans(reports)
	r.addInputs(reports)
	var best *pb.ReplicaReport
	if len(reports) > 0 {
		best = reports[0]
		r.addReplication(reports)
	}
	r.sortJobs()
	r.addCatalogs(survey.Catalogs, best)
	r.addMirrors(survey.Mirrors)
	r.addStores(survey.Stores, best.GetControl().GetWitnesses())
	r.addProblems(survey.Problems)
}

// authority ranks a catalog node's word on the site.
func authority(report *pb.ReplicaReport) int {
	switch {
	case !report.Control.GetAvailable():
		return 0
	case !report.Leading:
		return 1
	}
	return 2
}

// addReplication takes the reports best first.
func (r *Report) addReplication(reports []*pb.ReplicaReport) {
	best := reports[0]
	if best.Control.GetAvailable() || best.Head.GetNumber() > 0 {
		r.Head = r.snapshot(best.Head)
	}
	r.addProblems(best.Problems)
	var freshest *pb.ReplicaReport
	for _, report := range reports {
		if report.Source != nil && (freshest == nil || report.SourceAgeSeconds < freshest.SourceAgeSeconds) {
			freshest = report
		}
		if report.Transfer != nil && r.Transfer == nil {
			r.Transfer = describeTransfer(report.Node, report.Transfer)
		}
	}
	if freshest != nil {
		r.addSource(freshest.Source, time.Duration(freshest.SourceAgeSeconds*float64(time.Second)))
	}
}

func describeTransfer(node string, t *pb.TransferReport) *Transfer {
	transfer := &Transfer{
		Node: node, Sender: cmp.Or(t.Sender, "source"), From: t.From, To: t.To,
		Bytes: t.Bytes + t.ResumedBytes, Records: t.Records, TotalRecords: t.TotalRecords, Seconds: t.Seconds, SecondsLeft: -1,
	}
	// What an earlier attempt brought took none of this one's time.
	if t.TotalRecords > 0 && t.Records > 0 && t.Bytes > 0 {
		bytesLeft := float64(max(t.TotalRecords-t.Records, 0)) * float64(transfer.Bytes) / float64(t.Records)
		transfer.SecondsLeft = bytesLeft / float64(t.Bytes) * t.Seconds
	}
	return transfer
}

// addCatalogs takes the best report, or nil if there is none.
func (r *Report) addCatalogs(answers []*pb.CatalogAnswer, best *pb.ReplicaReport) {
	for _, a := range answers {
		node := Node{Name: cmp.Or(a.Report.GetNode(), a.Member.Name), Role: "catalog", Address: a.Member.Address, State: Unreachable}
		if own := a.Report.GetCatalogs(); len(own) > 0 {
			node.Newest, node.State = own[0].Newest, cmp.Or(stateOf(a.Report, node), "joining")
			node.Catalog = describeDisk(own[0].Disk)
			// Without a majority, the best has said what the nodes wait for.
			if (node.State == "joining" || node.State == "waiting") && best.GetControl().GetAvailable() {
				r.problem("wait for it before stopping another catalog node; if this lasts, see its log",
					"catalog node %q has no vote until it has joined the others", node.Name)
			}
		} else if a.Slow {
			if node.State = Slow; stateOf(best, node) != Slow { // or else the best has listed the problem
				r.addSlow("catalog node", node)
			}
		} else if stateOf(best, node) != Unreachable { // or else the best has listed the problem
			r.problem("start `farsnap node` there, or check the network and the certificates",
				"the catalog node at %s doesn't answer this machine: %s", node.Address, a.Error)
		}
		r.Nodes = append(r.Nodes, node)
	}
}

func (r *Report) addMirrors(answers []*pb.CatalogAnswer) {
	for _, a := range answers {
		node := Node{Name: a.Member.Name, Role: "catalog", Address: a.Member.Address, State: Unreachable}
		if own := a.Report.GetCatalogs(); len(own) > 0 {
			node.Newest, node.State = own[0].Newest, "mirror"
			node.Catalog = describeDisk(own[0].Disk)
			if control := a.Report.Control; len(control.GetCatalogs()) > 0 { // It has been restarted as a voter.
				node.State = "joining"
				r.addProblems(slices.DeleteFunc(slices.Clone(control.Problems), func(p *pb.Problem) bool {
					return !strings.Contains(p.What, strconv.Quote(node.Name))
				}))
			}
		} else if a.Slow {
			node.State = Slow
			r.addSlow("mirror", node)
		} else if runsAsAnother(a.Error, pki.Catalog) {
			r.problem("upgrade it, or give it its [node.catalog] section back, and restart it; to drop the role, `farsnap retire` the node first",
				"mirror %q at %s runs, but can't be used: %s", node.Name, node.Address, a.Error)
		} else {
			r.problem("start `farsnap node` there, or run `farsnap retire "+node.Name+"`; meanwhile the other catalog nodes serve its listings",
				"mirror %q at %s doesn't answer: %s", node.Name, node.Address, a.Error)
		}
		r.Nodes = append(r.Nodes, node)
	}
}

func describeDisk(d *pb.CatalogDisk) *CatalogDisk {
	if d == nil {
		return nil
	}
	return &CatalogDisk{d.Bytes, d.FreeBytes, d.SecondsUntilFull}
}

// runsAsAnother reports that a call has failed at a daemon of another release, or at one whose config or certificate lacks the role.
func runsAsAnother(failure string, role pki.Role) bool {
	return wire.OtherRelease(failure) || strings.Contains(failure, ", not "+role.DNSName())
}

func (r *Report) addSlow(kind string, node Node) {
	r.problem("check its load, its disk and its network", "%s %q at %s answers, but too slowly to give a report", kind, node.Name, node.Address)
}

// stateOf returns what a report says of a catalog node, if anything.
func stateOf(report *pb.ReplicaReport, node Node) string {
	for _, health := range report.GetControl().GetCatalogs() {
		if health.Address == node.Address || health.Name != "" && health.Name == node.Name {
			return health.State
		}
	}
	return ""
}

func (r *Report) addStores(answers []*pb.StoreAnswer, witnesses []string) {
	if r.Head != nil && r.Head.Number > 0 && len(answers) == 0 {
		r.problem("start `farsnap node` with a [node.store] section", "the destination has no store, so no file can be read")
	}
	var unchecked []string
	for _, a := range answers {
		if a.Report.GetKeptUnchecked() {
			unchecked = append(unchecked, a.Member.Name)
		}
		node := Node{Name: a.Member.Name, Role: "store", Address: a.Member.Address, State: Unreachable}
		node.Witness = slices.Contains(witnesses, node.Name)
		if s := a.Report; s != nil {
			node.State, node.UsedBytes, node.CapacityBytes = storeState(s), s.UsedBytes, s.CapacityBytes
			for _, d := range s.Disks {
				node.Disks = append(node.Disks, Disk{string(d.Dir), d.State, d.UsedBytes, d.CapacityBytes})
			}
			r.addStore(s)
		} else if a.Slow {
			node.State = Slow
			r.addSlow("store", node)
		} else if runsAsAnother(a.Error, pki.Store) {
			r.problem("upgrade it, or give it its [node.store] section back, and restart it; to drop the role, `farsnap retire` the node first, and empty its node.dir; meanwhile the other stores serve its share",
				"store %q at %s runs, but can't be used: %s", node.Name, node.Address, a.Error)
		} else {
			r.problem("start `farsnap node` there, or run `farsnap retire --dead "+node.Name+"`; meanwhile the other stores serve its share",
				"store %q at %s doesn't answer: %s", node.Name, node.Address, a.Error)
		}
		r.Nodes = append(r.Nodes, node)
	}
	if len(unchecked) > 0 {
		r.problem("the stores check and copy it by themselves; stop no machine and replace no disk until they are done",
			"some evacuated data may be in only one place, on %d of the stores, such as %q", len(unchecked), unchecked[0])
	}
}

func storeState(s *pb.StoreReport) string {
	switch {
	case s.Retiring:
		return "retiring"
	case s.Repairing:
		return "copying"
	case s.Rechecking:
		return "rechecking"
	}
	return "serving"
}

func (r *Report) addStore(s *pb.StoreReport) {
	r.Stores = cmp.Or(r.Stores, &Stores{HitRate: -1})
	sum := r.Stores
	sum.Hits += s.Hits
	sum.Misses += s.Misses
	sum.UsedBytes += s.UsedBytes
	sum.KeptBytes += s.KeptBytes
	sum.CapacityBytes += s.CapacityBytes
	sum.Uncompared = sum.Uncompared || s.Uncompared
	if reads := sum.Hits + sum.Misses; reads > 0 {
		sum.HitRate = float64(sum.Hits) / float64(reads)
	}
	r.OldestWaitSeconds = max(r.OldestWaitSeconds, float64(s.OldestWaitMillis)/1e3)
	r.addProblems(s.Problems)
}
